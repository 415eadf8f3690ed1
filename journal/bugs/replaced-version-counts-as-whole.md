# A holder with a replaced version was called whole

**Found by** a tester of the control plane.

**How it showed.** A stand-in had sent other bytes, and the receiver was then restored from a backup with the first ones. The status had no `at_risk`. Without the other holder, reads gave `data_lost`.

**Cause.** A holder that had as many flows as its lot, and gave no sum, passed for whole. It asked for proof of a copy only once that had a reader.

**Fix.** Only the lot's sum [makes a holder whole](../wholeness.md). A holder reads its copies that have no digest, and asks for proof of the unproven ones, by itself. It asks again whenever another holder returns or comes to have its own proved.

**Tests.** `holder_with_old_version_counts_as_whole.py`, and `a_replaced_version_is_not_whole_and_is_repaired_with_no_reader`.
