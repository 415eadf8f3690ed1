# A reading that a steward of 0.3.0 had ignored proved an old copy

**Found by** following the suspicion that readings go stale under such a steward. Our own [proof by readings](intact-copy-is-data-lost.md) caused it.

**How it showed.** A flow was read before the verdict. After a roll-back to 0.3.0 its receiver lost its disk, and the coflow completed with a rewritten source. After the next upgrade the receiver was restored from a backup, and
served the old bytes of a complete coflow. With no early read it gave `data_lost`.

**Cause.** After the verdict a reading proved any copy that fitted it. That holds only if the verdict's steward enforced the readings, and 0.3.0 does not know them.

**Fix.** A steward that completes a coflow whose disks may have other versions says in the record that it did. Without that, no share has readings after the verdict, and copies are proved by the verdict's sum, as in 0.3.0.

**Cost.** Up to four bytes in the record of such a coflow.

**Left.** A receiver of 0.3.0 ignores readings too. It would have to save two versions of a flow that was read at another host or before a roll-back, be upgraded, and get the older disk back. That was not tried.

**Test.** `stale_reading_proves_old_copy.py`, which fails without the fix.
