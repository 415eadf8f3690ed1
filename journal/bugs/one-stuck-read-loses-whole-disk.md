# One stuck read made its whole disk unreadable

**Found by** tests of the store's fixes.

**How it showed.** The read of one block never ended. Every other flow on that disk gave `unavailable`, and after a minute `data_lost`.

**Cause.** [The fix for hung disks](hung-disk-blocks-all-reads.md) refused all reads of a disk while its oldest read was over 10 s old, to bound the stuck threads.

**Fix.** Each read is judged by its own wait (`stall.rs`). One that was given up on bars only reads that cover its blocks. On a disk that has answered no read for 10 s the others wait 2 s, and only 64 stuck reads close the disk.

**Test.** `one_stuck_read_loses_whole_disk.py`.
