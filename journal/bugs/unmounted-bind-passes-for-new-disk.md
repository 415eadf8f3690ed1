# A bind mount that was not made passed for a new disk

**Found by** the tester of the record.

**How it showed.** A host started before one of its directories was bound from the same file system, with no line in fstab. A read gave `data_lost`, and the right bytes once it was bound.

**Cause.** `is_mounted` goes by device numbers, so such a mount was never remembered.

**Fix.** A start records the nearest such bind above each directory, as one more `mount-` file. An empty directory under that point is a missing disk until something is mounted there. A bind of a directory onto itself, as a service's sandbox makes, does not count. To count every bind as mounted would hide a bind of an empty mount point, so binds have markers of their own.

A bind can also be made from the bare point of a second such bind, as reading showed later. So a start also records each other bind that shows its directory, and an empty one is missing while its source lies under such a point with nothing mounted.

**Cost.** To drop a bind for good and use the empty directory beneath takes a file `format-4`, as the log says.

**Left**, by reading. A bind that fstab does not list is known only once this version has started with it. Another empty directory that is bound in its place counts as a new disk. So does the bare point of a second bind that the daemon cannot see, as from a container.

**Tests.** `unmounted_bind_passes_for_new_disk.py`, `bind_of_unmade_bind_passes_for_new_disk.py`, and `a_remembered_bind_is_awaited_until_a_store_lies_beneath` for the way out.
