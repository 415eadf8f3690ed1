# On Btrfs, each past write error makes one start exit

**Found by** the tester of the path of a byte.

**How it showed.** Eight passing write errors, long mended, made the next seven or eight starts exit with `cannot sync`.

**Cause.** Btrfs keeps a failed direct write's error for the file's next sync, which was a start's.

**Fix.** A start syncs a segment again if its first sync fails. No write is acknowledged by that: after a sync that works, the start reads only what the disk has, and checks it. A sync at the close of a broken segment would miss a daemon that is killed first.

**Tests.** `past_write_error_stops_next_start.py`.
