# Manifests of extents took a daemon past its memory

**Found by** the tester of the limits.

**How it showed.** Thirteen coflows of 100 flows of 5,000 extents, submitted at their sender, took it to 1,109 and 1,117 MiB. 0.3.0 needs 973 MiB. The manual says to allow 1 GiB.

**Cause.** [The weights](manifests-exhaust-memory.md) charge an extent only its expanded name, here 78 bytes. A host that is both sender and steward takes about 175.

**Open.** It is not fixed.

**Test.** `tests/faults/stopping/extents_pass_memory_limit.py`.
