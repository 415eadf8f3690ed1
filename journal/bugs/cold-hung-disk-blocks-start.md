# A hung disk that was not cached kept the daemon from starting

**Found by** tests of the store's fixes.

**How it showed.** With the directory out of the kernel's cache, the daemon never opened its socket.

**Cause.** The survey of mount points read each directory before any [deadline](hung-disk-blocks-start.md) applied.

**Fix.** The survey first tries each of several directories on another thread, and leaves out one that has not answered in 10 s. All that was remembered of the mounts is then kept.

**Test.** `cold_hung_disk_blocks_start.py`.
