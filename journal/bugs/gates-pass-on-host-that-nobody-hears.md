# Every gate passed on an empty host that nobody heard

**Found by** tests of the operator's tools.

**How it showed.** After the host timeout, `reload --wait` and `check` passed and `handovers_left` was 0, with none of its ten records.

**Cause.** The repair gave up on every silent peer, even if all were.

**Fix.** It gives up on none until most hosts have answered. Until then, and while it waits to join, `handovers_left` counts one more. `check` fails on a host with `joins` that nobody answers. To count every unanswered recall would have shut the gates beside one dead host.

**Cost.** The gates stay shut while half of the hosts or more have not answered since the start.

**Tests.** `tests/faults/wrong/gates_pass_on_host_that_nobody_hears.py`, `lineage::an_empty_disk_that_hears_nobody_is_never_done`.
