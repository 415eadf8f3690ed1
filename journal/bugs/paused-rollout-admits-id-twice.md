# A paused roll-out of the host list admitted IDs twice

**Found by** tests of the operator's tools.

**How it showed.** One old host took a longer list, the new ones started, and the rest of the roll-out waited for longer than the previous list's time. A tenth of the complete coflows answered `not_found`, and their IDs were admitted again.

**Cause.** A host that still had the old list counted as having passed on what it keeps. It had passed on nothing.

**Fix.** An answer counts only from a host that has the asker's list, and a pass over the registers starts again when the lists change. The fix for [late hosts](added-hosts-started-late-block-coflows.md) did not cover this.

The test then ran for seven minutes. Under two lists, two keepers were each the first to take over, and outbid each other at every round trip. A keeper whose term is outbid now yields for 0.25 to 1 s.

**Tests.** `tests/faults/wrong/paused_rollout_admits_id_twice.py`, `lineage::the_previous_list_counts_for_as_long_as_a_roll_out_is_paused`.
