# A keeper without a disk stayed unavailable after its mates had caught up

**Found by** the tester of [the wait for a quorum's late disks](quorum-starts-on-older-disks.md).

**How it showed.** After a full restart with the last host 17 s late, calls at a host that missed a disk waited 15 s more. That wait brought it.

**Cause.** The pause before a mate is asked again doubled with each unvouched answer, and nothing ended it when the mate could vouch.

**Fix.** The pause stays at about a second while either of the two waits for a disk.

**Cost.** One question a second to each such mate, for as long as the wait lasts.

**Tests.** `a_keeper_that_misses_a_disk_catches_up_soon_after_a_late_mate` and `missing_disk_keeper_rests_after_mates_catch_up.py`.
