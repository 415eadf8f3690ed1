# A flow of 700,000 extents was refused for good

**Found by** tests of the limits.

**How it showed.** A body of 55 MB got `too_large`, with advice to send it in several batches, which one flow cannot be. 0.3.0 completes it in 186 MiB.

**Cause.** [The weighing of bodies](manifests-exhaust-memory.md) charges 48 bytes for each key, which takes no memory. Its limit is a constant.

**Fix.** An extent counts for its text and 144 bytes, where it counted 352. A body of 64 MiB fits if its extents have 48 bytes of text or more. Freeing all keys was not done: single flows do take what they are charged.

**Cost.** A flow of over 1.4 million shorter extents can still be refused, and no setting raises that.

**Tests.** `tests/faults/stopping/flow_of_many_extents_is_refused.py`, and `only_extents_count_for_less_than_an_object_and_its_keys` in the daemon's `http/upload.rs`.
