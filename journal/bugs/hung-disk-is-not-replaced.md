# A disk that hung could not be replaced without a restart

**Found by** work on [the fix for hung disks](hung-disk-blocks-all-reads.md).

**How it showed.** A disk hung for good. It was unmounted and an empty one mounted there, which the daemon never used.

**Cause.** Only a mend takes up another directory. A hang starts none, and a mend waits for the jobs on the old disk, whose late end would else be taken for the new one's.

**Fix.** While a disk hangs, the store looks each second in the table of mounts. Once the old mount is gone and another device is there, and every job of that disk is inside a call, it writes those calls off (`replace.rs`).
A thread that returns from one sleeps for good, so no job has to know. The disk's seat starts afresh, its writes are made again, and an ordinary mend follows.

To have the calls fail instead would have needed a check after each of them in six kinds of job. To make every call on another thread would have slowed each write.
The same device mounted again does not count, since a late write could undo a newer one.

**Cost.** The few threads that hung, their buffers and their open files stay until a restart.

It missed [a disk that hangs at a start](disk-hung-at-start-is-not-replaced.md).

**Tests.** `hung_disk_is_not_replaced.py`, and `a_disk_that_hangs_is_replaced_and_its_late_jobs_do_no_harm`.
