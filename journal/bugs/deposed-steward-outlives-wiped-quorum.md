# A deposed steward gave a second verdict after a quorum was wiped

**Found by** reading, after [the fix that counts lost state](one-stale-keeper-hides-a-restore.md).

**How it showed.** A steward was cut off while the other keepers cancelled its coflow. Those were wiped, took its old value, and let it complete the coflow.

**Cause.** Only promises said that a keeper had lost state, and a running term asks for none. Any write also ended that keeper's doubt.

**Fix.** A vote on a write says so too, and a term ends once a quorum has. The next term then bars the coflow. A write ends the doubt only if its term has had the keeper's promise, so the steward's death hides nothing.
To have the keeper refuse the old term would need no new field, but one wiped host would then depose every steward.

**Cost.** An undecided coflow now answers `conflict` after a quorum's loss even if its steward has run throughout, as the manual says. One test of second machines had expected it to go on.
A steward with 0.5.0 ignores the field. A verdict that the deposed steward has already written is [the overruled one](../lost-quorums.md).

**Tests.** `a_deposed_steward_gives_no_second_verdict_with_a_wiped_quorum`, with three, four and six keepers, and the steward's death at 30 points.
