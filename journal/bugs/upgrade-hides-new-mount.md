# An upgrade hid a new mount, and hides an unmount (partly open)

**Found by** the tester of the core.

**How it showed.** A file was submitted while its sender was down for its upgrade from 0.5.0. A directory was bound over it, a bind was taken off it, or its root was swapped and gained an entry. Each coflow completed with another file's bytes.

**Cause.** 0.5.0's record has no mount points and no roots, so [all that the new daemon finds count as the boot's](missed-call-sends-file-under-new-mount.md).

**Fix.** A bind below a root is dated to the upgrade. The root is caught by [its times and its parent's](new-entry-hides-swapped-root.md).

**Cost.** A sound file in such a bind fails a call that its sender missed during that upgrade.

**Left.** An unmount leaves no trace, so only refusing every call that is missed during the upgrade would do. That is sound and small, but a roll-out under load would fail stages at each host, which an earlier tester had reported as a bug. We chose not to.
The same goes for a bind at or above a root, which every container has, and a swapped directory above a root that gains an entry.

**Tests.** `bytes/upgrade_hides_new_mount_and_root.py`. `bytes/upgrade_hides_unmount.py` is expected to fail.
