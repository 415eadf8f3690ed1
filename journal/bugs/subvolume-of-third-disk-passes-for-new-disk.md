# A mount point on a third Btrfs disk passed for a new disk

**Found by** work on [the fix for the system's own disk](unmounted-subvolume-passes-for-new-disk.md), as a limit of it.

**How it showed.** A container's volume was bound to a mount point that is a subvolume of a Btrfs disk other than the system's. With its disk unmounted, the daemon made a store there.

**Cause.** The kernel's table shows that just as it shows a new disk that is mounted by a subvolume.

**Fix.** Their ages differ. A mount point is older than any mount on it, and so than the marker that the daemon made when it first saw that mount. A subvolume whose source is out of sight now counts as a new disk only if it was made after that marker, or fstab lists it.

**Cost.** A spare disk whose subvolume was made earlier, and is not in fstab, needs a file `format-3`, as the log says.

**Left.** The disk may have been moved to a newer mount point since the marker was made, or the clock set back in between. That mount point still passes.

**Test.** `subvolume_of_third_disk_passes_for_new_disk.py`.
