# A shuffle that is read twice loses rows

**Found by** the third tester of the connectors.

**How it showed.** A join with `dropDuplicates` was read by two branches, with opposite filters. One executor was killed between them. The query lost 108 to 221 of 2,000 rows, and doubled others. Stock shuffle does so too.

**Cause,** by reading. `Columns.pinsRows` looks only below the exchange, and lets a value of `first` change.

**Fix.** None has been tried yet.

**Tests.** The ordeal `split_shuffle_loses_rows`, which is expected to fail.
