# `handovers_left` never returned to 0

**Found by** tests of the operator's tools.

**How it showed.** After a change of the list and a few plain restarts, one host's count stayed above 0 until the coflows were released.

**Cause.** A host that still had the previous list passed a copy to a former keeper. The running term did not include that keeper, so nothing caught it up.

**Fix.** A keeper whose copy stays unsure takes over: after about 4 s if it is not among the present keepers, and else at its slow check. The new term includes it, or has it drop the copy. Just deleting the copy could lose the last one.

**Cost.** One takeover for each such copy.

**Tests.** `tests/faults/stopping/handovers_left_never_returns_to_0.py`, `lineage::a_former_keeper_drops_a_copy_that_a_host_with_the_old_list_has_passed_it`.
