# A live coflow was disputed

**Found by** tests of verdicts; it was a known limit.

**How it showed.** After one replaced disk, a power cut and one restored backup, complete coflows answered `unavailable` for good.

**Cause.** The restored keeper took a peer's blankness for its own.

**Fix.** [Blankness is no longer inherited](blank-keepers-call-live-coflow-expired.md). The error now says that a release deletes the data, and how to keep it.

**What is left.** A coflow is still disputed if it is older than all 262,144 tombstones of a keeper that lacks its copy, and too few of the others are sure. [restored-keepers.md](../restored-keepers.md#releases-that-nobody-remembers) has two histories, one with a release and one
without, that leave the same disks. Only tombstones that are kept for ever tell them apart, and a host's state must be bounded. So the wait stays, and the error names the host.

**Tests.** `tests/faults/stopping/live_coflow_becomes_disputed.py`, `revival::a_keeper_that_missed_a_coflow_is_not_blank_for_what_its_peers_have_dropped`.
