# A bind made from a data disk's bind passed for a new disk

**Found by** a tester of the fix for [binds that were not made](unmounted-bind-passes-for-new-disk.md). 0.5.0 has it too.

**How it showed.** A disk's directory was bound at one point, and from there into a third file system, with no line in fstab. With the first bind missing, a new store was made on the system's disk, and a lone founder gave `not_found` for a complete coflow.

**Cause.** Of the other binds that show a store's directory, only those from the file system beneath were remembered.

**Fix.** Each is remembered, from whichever file system.

**Cost.** As for the others: a new store under such a point, with nothing mounted there, takes a file `format-4`.

**Tests.** `bind_of_disks_bind_passes_for_new_disk.py`.
