# A returned disk left a sealed coflow with no verdict

**Found by** tests of the operator's tools.

**How it showed.** A lone host's disks had each taken batches of one coflow. When the second was mounted, the coflow stayed `running` with 3 of 2 flows saved.

**Cause.** The keeper took a log that did not extend its own, and the member kept its parts of the old one.

**Fix.** A host that [waits for the disk](lone-host-answers-without-its-later-disk.md) takes no batch for that coflow, and gives its member no share, until it has both logs.

**Tests.** `tests/faults/stopping/returned_disk_leaves_stale_share.py`.
