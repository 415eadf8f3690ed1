# An original disk vouched for a restored one

**Found by** the tester who checked the last record against the promises. 0.5.0 has it too.

**How it showed.** A keeper's disk b failed, and a coflow completed on its disk a alone. Then a was restored from files, and b worked again.
On a lone host the complete coflow became `open`, and then `cancelled`. Among three, four and six keepers it did so beside one more whose disk was late.

**Cause.** A start took any original journal as a witness for a restored one that it had met. But no disk can know what happened while it was out of use.

**Fix.** The shortcut is gone: a host is a copy if any of its directories is at the start.
The reviewer of the tests saw that this missed a restored disk that is mounted late, which gave a second verdict in 18 runs of 18. Such a disk now counts as a lost journal. No tester has tried that part.

**Cost.** After a restore of one disk a host waits for its peers, and counts as having lost state. A lone host needs `tagflow restore accept`, and its undecided coflows answer `conflict`. We found no narrower rule, since even a cleanly closed disk may have missed a later start.

**Left.** If a's journal files are deleted instead, a keeper with mates still notes no loss. That looks like a move of those files, which the manual allows, and a mark of a copy would outlast their return.
It needs the wait that a missing disk has. We did not try that.

**Tests.** `restored_keeper_beside_late_disk_gives_second_verdict.py`, `lone_restored_disk_beside_stale_disk_gives_second_verdict.py`, its `late_restored_` case and `an_original_disk_does_not_vouch_for_a_restored_one`. `deleted_journal_beside_late_disk_gives_second_verdict.py` is expected to fail.

**Since 0.7.0** [the roster of disks](../roster-of-disks.md) has replaced this mechanism and ended what was left, and the tests pass.
