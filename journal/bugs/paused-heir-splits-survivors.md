# A paused claimant of the root split the survivors

**Found by** a model that tested [the claim](repeated-destroyed-splits-survivors.md), before its release.

**How it showed.** A survivor was paused for 5 s during `tagflow hosts destroyed`, and the command was repeated on another. Both took the root, in nine runs of ten.

**Cause.** The first counted an answer from before its pause. Its giver had since found it silent, and taken the root.

**Fix.** Answers count only within one round of a claim, which is shorter than the silence that makes a host suspect. Then none of ten runs split.

**Test.** `paused_heir_splits_survivors.py`.

**Left.** Survivors that are away in turns still each took the root, which is [fixed since](survivors-take-root-in-turns.md).
