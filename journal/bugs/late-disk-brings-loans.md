# A late disk brings back loans that nothing frees

**Found by** the testers of the data path and of the record.

**How it showed.** A host was killed during reads with `anywhere`, and one of its disks was mounted seconds after its start. The borrowed flows stayed after the release, under made-up IDs, and blocked a drain.

**Cause.** The start ended the loans and erased their IDs. Keepers know a released coflow by its own ticket, but not by a loan's.

**Fix.** A loan that ended while a disk might have its flows first left its ID on record. That missed the loans which only the late disk knew of. A loan now [shows by its ticket](../copy-states.md#leftovers).

**Tests.** `late_disk_leaks_borrowed_flows.py`, `late_disk_leaves_stray_that_blocks_drain.py`.
