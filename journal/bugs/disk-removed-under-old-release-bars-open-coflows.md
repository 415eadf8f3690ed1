# A disk that 0.5.0 removed bars undecided coflows at the next upgrade

**Found by** the tester of the fixes to copies and membership.

**How it showed.** With no fault, a lone stable host with two disks was rolled back, had one disk removed, and was upgraded again. A coflow that was opened after the removal answered `conflict` for good.

**Cause,** by the tester's reading. 4263f04a brought it in. 0.5.0 passes on the mark of an expected disk, and never clears it. `recovery/plan.rs` clears only those of disks that the newest journal still uses, so the host reports lost state.

**Fix.** A journal [says whether this release wrote it](disk-given-up-at-upgrade-gives-second-verdict.md). If 0.5.0 did, and no listed disk is missing, the old marks are dropped. A disk that 0.5.0 gave up unread then goes unnoticed, as it does under 0.5.0.

**Test.** `disk_removed_under_old_release_bars_open_coflows.py`.
