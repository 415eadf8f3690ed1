# Manifests of extents took a daemon past its memory

**Found by** tests of the limits.

**How it showed.** Thirteen coflows of 100 flows of 5,000 extents, submitted at their sender, took it to 1,109 and 1,117 MiB. 0.3.0 needs 973 MiB. The manual says to allow 1 GiB.

**Cause.** [The weights](manifests-exhaust-memory.md) charge an extent only its expanded name, here 78 bytes. A host that is both sender and steward takes about 175.

**Fix.** Each extent after a source's first counts for 32 bytes more. The host takes nine of those coflows, and peaks at 814 to 901 MiB in twelve runs. Why this release needs more than 0.3.0 was not looked into.

**Cost.** A host takes up to a third fewer extents. A reroute does not give the 32 bytes back before the release: its message has only the size of the names, and a larger figure there would make a 0.3.0 host free more than it had charged.

**Tests.** `tests/faults/stopping/extents_pass_memory_limit.py`, `limits::an_extent_counts_for_more_than_its_name`.
