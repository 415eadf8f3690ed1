# A host that had missed a change of the list disputed others' coflows

**Found by** tests of the operator's tools.

**How it showed.** It came back long after the change, and up to 19 of 60 complete coflows answered `unavailable` for the previous list's time.

**Cause.** It made its stored list the previous one again. The former keepers had dropped their copies, and were blank.

**Fix.** Once most hosts have said that they have the same list, no gap and no previous one, it leaves the old list without waiting for its time. One peer's word is not enough, as that peer may have missed a change that was then undone.
At first it dropped the list on that word alone. It now recalls first, as any host does, so that it has every register that it is to keep.

**Tests.** `tests/faults/stopping/host_back_after_list_change_disputes_coflows.py`, `lineage::a_host_that_missed_a_change_does_not_bring_the_old_list_back`.
