# A release that only a returned disk had was undone

**Found by** tests of the operator's tools.

**How it showed.** A lone host answered a release and was killed. It ran without that disk and then with both, and the coflow was back for good.

**Cause.** Until its last record is written, a release is only a later value of the register. A register that had a verdict took no other value from a returned disk.

**Fix.** It takes the release of the same ticket and verdict.

**Tests.** `tests/faults/wrong/returned_disk_forgets_release.py`, `a_lone_host_takes_a_release_and_fails_a_coflow_whose_logs_have_forked`.
