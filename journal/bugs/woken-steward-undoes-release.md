# A steward that woke answered `released: false`

**Found by** the checker of recorded histories. A busy host was paused, its complete coflows were released elsewhere, and calls that reached it
during the pause were told that they were not.

**Cause.** The steward trusted a write of the last second, and the engine had read its clock before the pause.

**Fix.** Reading the clock later would mend this case, and not a suspended machine, whose monotonic clock stops. So no status rests on time any
more: see [the deposed steward](deposed-steward-reports-decided-coflow-running.md), which has the cost.

**Tests.** `woken_steward_undoes_release.py`, and `it_gives_no_status_of_a_decided_coflow_however_recent_its_last_write`.
