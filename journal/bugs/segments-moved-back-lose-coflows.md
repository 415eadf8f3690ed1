# Segments that were moved back to a disk lost their coflows

**Found by** tests of the operator's tools.

**How it showed.** A lone host's `segment-*` files were moved from one disk to another, and later back. Every coflow since the first move answered `not_found`, its bytes were deleted, and releases were undone.

**Cause.** The first disk still had its old journal. A directory with any journal dropped the one that came with the segments, without comparing them. With several such copies and none of its own, it took one at random.

**Fix.** A carried journal is a copy like any other disk's. A start takes the latest in the directory, writes the directory's own afresh from it, and only then drops the carried one. No file is renamed any more.

An old backup that is copied over a lone host's directory brings no later journal, and was [a bug of its own](backup-over-lone-host-deletes-segments.md).

**Tests.** `segments_moved_back_lose_coflows.py`, and `it_outranks_the_one_that_an_earlier_move_has_left_and_is_never_shared`.
