# A link on a mount that was slow at the start was not followed

**Found by** work on sources, as a limit of [an earlier fix](slow-mount-at-start-loses-linked-root.md).

**How it showed.** A root was a link that lay on a mount which answered 7 s late. Its sources were refused until a restart. 0.3.0 waited for the mount, and then served them.

**Cause.** The start waits 5 s for the thread that resolves a root, and threw away what that found later.

**Fix.** The thread leaves its result where every copy of the root sees it, tenants' roots included. The same goes for the daemon's own directories, which no caller may send from.

**Test.** The script `link_on_slow_mount_is_not_followed.py`.
