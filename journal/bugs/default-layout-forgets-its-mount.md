# In the installed layout, the daemon forgot that its disk was mounted

**Found by** tests of the operator's tools.

**How it showed.** A disk at `/var/lib/tagflow`, not in fstab, was missing at a start. The daemon made a new store beneath it.

**Cause.** The state directory, which remembers mounts, was that same directory.

**Fix.** The unit has a second state directory beside it, and the daemon reads and writes all that `$STATE_DIRECTORY` lists, but for those on a missing disk. Nothing on the disk itself could have helped.

**Tests.** `default_layout_forgets_its_mount.py`. It now takes the state directories from the unit, where it had the one written in.
