# A quorum that starts on older disks gives a second verdict

**Found by** a developer, by reading, while fixing [late disks with the only journals](late-disks-of-a-quorum.md).

**How it showed.** Two keepers of three completed a coflow while their second disks had failed and the third was down. All restarted, the two on those older disks alone. The coflow could then be cancelled. A power cut can do that, since a record is synced to one disk and reaches the others within a second.

**Cause.** A keeper counted as having caught up once all of its mates had answered, which holds only if fewer than a quorum have lost votes. It knew that it missed a disk, and made no use of that. A returning disk's later record then lost to the older one in memory, and a disk that was given up was noted only by a lone keeper.

**Fix.** A keeper that misses a disk counts only the answers of mates that vouch. Until it has enough, or the disk is read, it holds requests on older IDs and moves, and does not vote in the root. It then takes the disk's later records. If the disk is given up, it reports lost state as a wiped keeper does. No message or record has changed, so it works beside 0.5.0.

**Cost.** After a full stop, a group waits if a quorum of its keepers miss a disk, until those are mounted or given up. Its undecided coflows answer `conflict` if they are given up, or if a quorum take a disk off their lists at once without `tagflow disk remove`.

**Tests.** `a_quorum_whose_latest_disks_are_late_waits_for_them`, `a_quorum_that_gives_up_its_latest_disks_gives_no_second_verdict`, `a_minority_of_missing_disks_holds_up_nothing_after_a_power_cut` and `quorum_on_older_disks_gives_second_verdict.py`.
