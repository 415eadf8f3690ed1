# Starts before a move back lost coflows and batches

**Found by** work on the store, while reading for [a related bug](start-on-used-disk-before-move-fails-complete.md). A test of the fixes to leases found the false fork.

**How it showed.** With no fault, a lone host moved from disk a to b, and was started on a again before the files were moved back. The coflows that had completed on one of the two answered `not_found`, and an open one completed without the batches that it had taken on b. In other runs an open coflow that no client had called on a failed with "the host's disks have taken turns".

**Cause.** A carried journal kept its life, although the old directory still had a copy. Copies of one life are taken to have one history, so the one with the lower count was dropped unread. And where two were merged, the tallies that a steward notes by itself counted as a fork of the log.

**Fix.** A start that takes a carried journal begins a new life, so the two are merged like disks that took turns. That alone made the false fork certain: 8 runs of 8. So logs are now compared without the tallies at their ends, and of two with the same batches the sealed one wins.

**Cost.** A move back to a used disk reads its old journal too. A failure that the host decided on the stale disk now counts even after one start, if the coflow is undecided on the other.

Of five random runs of moves, one still failed after this fix, with the symptom of the related bug.

**Test.** `starts_before_move_back_lose_coflows.py`, which fails without either half of the fix.
