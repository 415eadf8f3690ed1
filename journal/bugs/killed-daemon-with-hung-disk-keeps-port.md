# A daemon that is killed while a disk hangs cannot be started again

**Found by** tests of the store's fixes.

**How it shows.** After `kill -9`, every start fails with "Address already in use" until the disk answers, even if it has been replaced. After SIGTERM a new daemon serves.

**Cause.** A thread in an uninterruptible call cannot end, and shares the process's descriptors. So the kernel closes neither the sockets nor the directories' locks.

**Still open,** and not tried. Disk calls would have to be made by threads with descriptors of their own, or by another process. To share the port and break the locks instead would let two live daemons use one store.
Or a second process could share the descriptors (`CLONE_FILES`), and close them when the daemon is killed. It would have to keep the lock of each disk with a write under way, and would die too where a whole service is killed.

**Test.** `killed_daemon_with_hung_disk_keeps_port.py`, which is expected to fail.
