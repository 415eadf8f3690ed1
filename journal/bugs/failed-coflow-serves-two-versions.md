# A failed coflow served two versions of one flow

**Found by** three testers, on real daemons. One's check of recorded requests met it in 6 of 74 runs.

**How it showed.** A saved flow got a new sender with other bytes, and the coflow failed before anyone had read it. Its receiver then served the new bytes. The old ones came, with 200, from a former receiver, from a second copy whose holder had been paused, or from the receiver's own backup.

**Cause.** Reads were recorded only before the verdict, and a failure has no sums. The code knew, and refused only to resume such a read. The soak's checker excused two versions unless the coflow completed.

**Fix.** [The first read chooses](../one-version-after-failure.md).

**Tests.** `walk/versions.rs`, and three scripts in `wrong/`: `failed_coflow_serves_both_versions.py`, `failed_coflow_serves_replaced_second_copy.py` and `failed_coflow_serves_replaced_version_from_backup.py`.
