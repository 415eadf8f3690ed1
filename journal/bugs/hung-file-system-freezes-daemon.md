# One hung file system froze the daemon

**Found by** tests of the store.

**How it showed.** A FUSE file system under one of two directories was paused. The API gave no answer, and a new coflow failed with `host_lost`.

**Cause.** The engine, and the job that watches for hung disks, called `fstatvfs` themselves.

**Fix.** Another thread asks, one at a time for each disk. The engine waits 5 ms for it and then goes by the last figures. Only cached figures would not do: an idle host must see a disk that has filled before it admits a coflow.

**Cost.** A thread's wake-up for each disk, once a second while the host is busy.

**Tests.** `hung_file_system_freezes_daemon.py`, and `a_disk_that_hangs_holds_no_caller_and_counts_again_once_it_answers`.
