# A flow of 700,000 extents was refused for good

**Found by** the tester of the limits.

**How it showed.** A body of 55 MB got `too_large`, with advice to send it in several batches, which one flow cannot be. 0.3.0 completes it in 186 MiB.

**Cause.** [The weighing of bodies](manifests-exhaust-memory.md) charges 48 bytes for each key, which takes no memory. Its limit is a constant.

**Open.** It is not fixed.

**Test.** `tests/faults/stopping/flow_of_many_extents_is_refused.py`.
