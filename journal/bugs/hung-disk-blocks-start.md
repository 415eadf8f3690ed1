# One hung disk of several kept the daemon from starting

**Found by** tests of the store.

**How it showed.** 70 s after a start there was no API, and the log did not name the disk.

**Cause.** Recovery read each disk in turn, with no deadline.

**Fix.** During a start with several disks, the wrapper of [hung-disk-blocks-all-reads](hung-disk-blocks-all-reads.md) makes each call on another thread, and fails it after 10 s. Recovery then takes the disk for missing, as after any error. Until that call ends every other fails at once, so nothing that was given up on can overtake a later write. A stop gives up on a hung disk too, and leaves it locked.

**Cost.** Such a start copies what it reads once more, and takes 10 s for each disk that hangs.

**Tests.** `hung_disk_blocks_start.py`, and `a_start_goes_on_without_a_disk_that_hangs_and_takes_it_up_later`.
