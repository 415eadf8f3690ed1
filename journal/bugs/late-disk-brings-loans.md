# A late disk brings back loans that nothing frees

**Found by** the testers of the data path and of the record.

**How it showed.** A host was killed during reads with `anywhere`, and one of its disks was mounted seconds after its start. The borrowed flows stayed after the release, under made-up IDs, and blocked a drain.

**Cause.** The start ended the loans and erased their IDs. Keepers know a released coflow by its own ticket, but not by a loan's.

**Fix.** A loan that ends while a disk may have its flows leaves its ID on record. Flows that the disk brings are asked about under that ID, and the steward has them dropped. The IDs in the segments would not do, since only frames that the journal lacks are read for them.

**Cost.** One record for each such loan, until the disk is back or given up.

**Tests.** `late_disk_leaks_borrowed_flows.py`, `late_disk_leaves_stray_that_blocks_drain.py`.
