# Two Btrfs subvolumes counted one disk twice

**Found by** tests modelled on field reports.

**How it showed.** With 319 MiB free, a coflow that declared 360 MiB was admitted, and then failed.

**Cause.** Directories shared their space if they had one `st_dev`, which differs for each subvolume.

**Fix.** The device now comes from the mount's line in `/proc/self/mountinfo`, which is the whole file system's.

**Tests.** `subvolumes_count_space_twice.py`.
