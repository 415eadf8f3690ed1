# A compaction forgot the segments that it did not reach

**Found by** CI, where `second_upgrade_leaves_old_holes.py` failed once. In parallel runs it then failed 6 times in 72, on code of two ages.

**How it showed.** One of 0.3.0's segments was never rewritten after the upgrade. When the journal was then lost, its flows gave `data_lost`.

**Cause.** A compaction takes its segments off the list, and stops at 32 MiB. A segment came back only when it had changed and been punched. If the limit was reached in one segment before any flow of another had moved, that one
stayed off the list until the next start. A build that logged each step showed this twice. Sparse segments could be dropped in the same way, which cost only space.

**Wrong guesses.** That the rewrite was only slow, since each round waited 5 s for its punch. But runs took 6 or 11 s, or never ended. Then that a wake-up was lost after the punch.

**Fix.** A compaction that stops at its limit, and has moved something, offers all its segments again.

**Cost.** Rounds follow each other with no pause for the punch, so the disk is busier for a shorter time. Each still needs its room first. The script's rewrite takes 2 s.

**Tests.** `second_upgrade_leaves_old_holes.py` is unchanged. `unfinished_compaction_drops_segments.py` allows 4 s, and so fails each time without the fix.
