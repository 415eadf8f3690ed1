# A swapped mount exposed an older file, which was sent

**Found by** a tester of the sentinel, before its release.

**How it showed.** A disk was unmounted and another was mounted in its place, while the sender was under a second behind. The coflow completed with a file of the second disk.

**Cause.** The log kept one change for each mount point, so the mount hid the unmount.

**Fix.** The log keeps each point's last unmount too. A mount over the path within a plain source's first second [still goes unheeded](../lost-pages.md#what-else-the-rule-needed).

**Tests.** `bytes/swapped_mount_exposes_older_source`, and the log's test in `source/mounts.rs`.
