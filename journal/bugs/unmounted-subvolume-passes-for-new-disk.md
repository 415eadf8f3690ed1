# An empty mount point that is a Btrfs subvolume passed for a new disk

**Found by** work on [the fix for new subvolumes](replacement-subvolume-is-never-used.md), for a container's volume. A test then showed it with no container too.

**How it showed.** A host restarted with a disk unmounted, and made a new store on the system's disk beneath.

**Cause.** A directory counted as mounted if its device differed from its parent's, which that of every subvolume does. And a volume that showed a subvolume counted as a whole disk.

**Fix.** A directory that the kernel's table of mounts places right under its parent, in the same file system, is not mounted.
Where a volume's source is out of sight, a subvolume counts as a disk only if fstab lists it, or its file system has neither `/` nor `/etc/hosts`, which a container is given from the system's disk.

**Cost.** To replace a disk by a subvolume of the system's own that fstab does not list takes a file `format-3`, as the log says.

Inside a container, an empty subvolume of some third Btrfs disk was [a bug of its own](subvolume-of-third-disk-passes-for-new-disk.md).

**Test.** `unmounted_subvolume_passes_for_new_disk.py`.
