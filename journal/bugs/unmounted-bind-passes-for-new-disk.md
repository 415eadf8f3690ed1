# A bind mount that is not made passes for a new disk (open)

**Found by** the tester of the record.

**How it showed.** A host started before one of its directories was bound from the same file system, with no line in fstab. A read gave `data_lost`, and the right bytes once it was bound.

**Cause.** `is_mounted` goes by device numbers, so such a mount is never remembered.

**Fix.** None has been tried. To count every bind as mounted would hide a bind of an empty mount point, so binds need markers of their own.

**Test.** `unmounted_bind_passes_for_new_disk.py`, which is expected to fail.
