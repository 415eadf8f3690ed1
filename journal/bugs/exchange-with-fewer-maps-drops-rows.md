# An `Exchange` that was opened with too few maps dropped the rest

**Found by** a tester of the clients.

**How it showed.** A reader got two pieces of four, with no error.

**Cause.** Only `finish` compared the counts with the status.

**Fix.** A read does so too. With the two counts swapped their product is right, and only the partitions that do not exist then fail.

**Test.** `exchange_opened_with_fewer_maps_drops_rows`.
