# A mount that was slow at the start cost a linked root

**Found by** tests of the fixes to sources.

**How it showed.** The root was a link into a mount that answered 7 s late. Its sources were refused until the next restart.

**Cause.** [My deadline](hung-tenant-root-blocks-reload-and-start.md) kept the path as it was written, and so dropped the links that had been followed.

**Fix.** The path is kept as far as it was resolved.

A link on the slow mount itself needed [more](link-on-slow-mount-is-not-followed.md).

**Test.** The script `slow_mount_at_start_loses_linked_root.py`.
