# A new disk mounted as a subvolume, or by a bind, was taken for unmounted

**Found by** tests of the store's fixes. It came with the fix of [the unmounted volume](unmounted-volume-passes-for-new-disk.md).

**How it showed.** A plain disk was replaced by a Btrfs subvolume, or by a bind of another disk's directory. The daemon said that nothing was mounted there. With one disk it did not start.

**Cause.** A mount that showed a longer path than the remembered one was taken for a volume that shows an empty mount point. Any subvolume or bind shows a longer path than a disk's top.

**Fix.** The daemon looks for the shown directory in mounts of a whole file system or subvolume, and remembers the mount points above it. If it finds the directory, the disk is missing only if one of those is bare. The length of the path decides only where the source is out of sight. To compare devices would not do: a new disk and the system's both differ from the old one.

**Left.** Inside a container, a plain subdirectory of a new disk cannot be told from an empty mount point, and needs `format-3`. An empty mount point that is itself a subvolume [passed for a new disk](unmounted-subvolume-passes-for-new-disk.md). So does one whose file system comes into the daemon's sight only after the disk has gone: a trial that uncovered it under a running daemon wrote there.

**Tests.** `replacement_subvolume_is_never_used.py` and `replacement_bind_is_never_used.py`. `unmounted_volume_of_unseen_disk_passes.py` guards the case with no source in sight.
