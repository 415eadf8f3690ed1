# One start without a disk deleted a complete coflow's bytes

**Found by** tests of the operator's tools.

**How it showed.** A lone host with two disks was killed under load, started without one, and took no call. With both back, a complete coflow gave `data_lost`, and twice one had failed.

**Cause.** A record is synced to one journal first. The other had the member's record and not the register, so the keeper denied the coflow and the member deleted its bytes, or a new term decided it again.

**Fix.** The keeper now [waits for that disk](lone-host-answers-without-its-later-disk.md).

**What stays.** If every keeper of a coflow starts without the disk that has its last second, that is like restoring them all, which is past the guarantees. To wait there too would let one dead disk hold up a cluster after a power cut.

**Tests.** `tests/faults/wrong/late_disk_after_crash_undoes_lone_host.py`, which is a race that we won only once in 20 crashes on a disk in memory, and the script of that fix, which is no race.
