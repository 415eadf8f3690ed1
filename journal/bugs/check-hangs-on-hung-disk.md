# `check` never ended beside a hung disk

**Found by** tests of the operator's tools.

**How it showed.** With one of two disks frozen, the daemon completed coflows, and `check` stopped after `mtu` and named nothing.

**Cause.** It looked at each disk on its main thread, with no deadline.

**Fix.** Each look has a thread and 20 s. A hung disk is a warning, or a failure if no other works. A process cannot end while one of its threads waits for a frozen file system, so a child makes the first write.

**Cost.** That child stays until the disk answers.

**Test.** `tests/faults/stopping/check_hangs_on_hung_disk.py`.
