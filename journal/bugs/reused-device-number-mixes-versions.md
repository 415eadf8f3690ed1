# After a remount, a flow of two versions completed

**Found by** tests modelled on field reports.

**How it showed.** A host sent a file from a tmpfs, which was unmounted. An overlay or a FUSE mount got its device number. A source there was rewritten in mid-flow, and the coflow completed with both versions.

**Cause.** To open sources on the control plane's thread, the daemon kept each device's file system type for life. So the new mount was trusted to show its writers, as tmpfs does.

**Fix.** That shortcut is gone, with its table. Every source is opened by the opener's threads, which ask the file system itself. One `fstatfs` would have mended this bug alone, but the shortcut also [froze the sender](slow-open-freezes-sender.md).

**Cost.** A small coflow's source takes a trip to another thread and back. `journal/content.md` measured that at 0.2 to 0.3 ms. A packaged daemon paid it already for files on disks.

**Test.** The script `reused_device_number_mixes_versions.py`, also with `--remote`.
