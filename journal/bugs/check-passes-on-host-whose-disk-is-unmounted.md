# `check` passed on a host whose disk was not mounted

**Found by** tests of the operator's tools.

**How it showed.** The daemon refused to start, and `check` exited with 0, after writing its probe to the file system beneath.

**Cause.** With no files in `storage.dir`, the host passed for one that had never run, and the nearest ancestor stood in for the disk.

**Fix.** `check` asks the store which mount a directory awaits, as the daemon does. It names that, writes nothing there, and fails if no other disk works.

The same test saw `check --peers` fail where `tenant_coflows` was below its number of probes at once. It now stays within that quota.

**Test.** `tests/faults/wrong/check_passes_on_host_whose_disk_is_unmounted.py`. The quota has none.
