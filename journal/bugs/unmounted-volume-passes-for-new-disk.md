# In a container, an unmounted volume passed for a new disk

**Found by** tests of the store. The documents already knew of it.

**How it showed.** A disk was bound to the daemon's path, and was unmounted at the next start. The daemon made a store on the system's disk.

**Cause.** A volume is a mount whatever lies behind it.

**Fix.** The directories also remember which directory of its file system each mount shows. That is `/` or `/data` with any disk, and `/mnt/b` or `/mnt/b/data` with none. An empty directory whose mount shows a longer path that ends in the remembered one is a missing disk.

**Left.** It takes another directory, or a state directory, to remember.

**Tests.** `unmounted_volume_passes_for_new_disk.py`.
