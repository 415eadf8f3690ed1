# One keeper's give-up ended a quorum's wait, and a verdict changed

**Found by** the tester of [the wait for a quorum's late disks](quorum-starts-on-older-disks.md).

**How it showed.** Two keepers of three started without the disks that had a `complete`. One gave its disk up, or was wiped. The coflow could then be cancelled, and stayed so once the other's disk was back. 0.5.0 has the wiped case.

**Cause.** Only an asker that missed a disk ignored unvouched answers. The two others counted the waiting keeper's answer towards "all have answered", became whole, and vouched to it.

**Fix.** An answer says whether its keeper has lost state or waits for a disk. If those make a quorum, the asker included, the answers of the waiting ones do not count. 0.5.0 skips the field, so this holds once a group's keepers are all upgraded.

To have a waiting keeper not answer at all was considered. One missing disk would then stop a cluster after a power cut.

**Cost.** After a full stop, a group also waits for a missing disk if keepers that have lost state make up the rest of a quorum.

**Tests.** `the_last_of_a_quorums_late_disks_is_awaited_after_the_others_are_given_up` and `one_give_up_ends_quorums_wait.py`.
