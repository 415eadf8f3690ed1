# An heir that lacked flows could not leave an open or failed coflow

**Found by** a tester of the operator's tools, as two hangs.

**How it showed.** A host had been handed an open coflow's flows, had passed them on, and had then had its disk replaced. Its `leave` waited for the verdict. And a host that began to drain while a failed coflow's flows were being handed to it waited for the release.

**Cause.** Both had fewer flows than another copy, and nobody left to feed them. A leaver is excused only by a holder with the very same flows, and a copy was dropped only for a receiver that had more.

**Fix.** A leaving copy is also dropped for a fuller copy that stays. The gate checks that this has each of its flows, and has it read them back first. To retire it would not do, since a failed coflow's retired copy is reinstated when its host leaves.

**Tests.** `heir_with_new_disk_never_leaves_open_coflow.py`, `second_drain_misses_failed_coflows_new_copy.py`, and `an_heir_that_lacks_a_flow_can_leave_once_another_has_more`.
