# A disk that had been frozen gave `data_lost` after the thaw

**Found by** tests of the store.

**How it showed.** One of two disks was frozen during a compaction. After the thaw, all 200 of its flows gave `data_lost`.

**Cause.** A compaction could set the flag `hung`, and only a flow's write cleared it.

**Fix.** There is no such flag to clear: see [hung-disk-blocks-all-reads](hung-disk-blocks-all-reads.md).

**Tests.** `thawed_disk_stays_unreadable.py`, and `a_disk_whose_journal_hangs_is_named_and_can_still_be_read`.
