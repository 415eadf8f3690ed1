# A removed directory hid a restore

**Found by** a tester of the fixes for removed disks. 0.5.0 has it too.

**How it showed.** A lone host's disk was backed up. Its other disk was removed, and stayed listed. A coflow completed, and the first disk was restored. The host served at once: that coflow was `open` and then `cancelled`, and a later one was `not_found`.

**Cause.** The removed directory keeps its journal as it was at the removal. That was later than the backup and showed no sign of a copy, so the plan took it for the original that vouches for the rest.

**Open.**

**Tests.** `removed_disk_hides_restore.py`.
