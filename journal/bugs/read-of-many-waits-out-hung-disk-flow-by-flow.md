# A read of many flows waited out a hung disk once for each

**Found by** tests of the store's fixes.

**How it showed.** One of two disks hung. A read of 200 small flows, with their sources intact, took 72 s where one of two took 11.

**Cause.** After a failed read the daemon tried each flow by itself, in turn, to learn which were damaged. [Each try](one-stuck-read-loses-whole-disk.md) waited 2 s, until 64 were stuck.

**Fix.** While a disk hangs, all the flows of a failed read go to the repair at once, which reads each again before it fetches any. And on a disk with four stuck reads that has answered no other for 10 s,
reads fail at once for 2 s after each that is given up on. The next may then show that the disk works. The read takes 14 s.

**Tests.** `read_of_many_waits_out_hung_disk_flow_by_flow.py`, and the test in `stall.rs`.
