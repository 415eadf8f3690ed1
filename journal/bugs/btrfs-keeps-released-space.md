# On Btrfs, released bytes stay used beside live ones

**Found by** the tester of the path of a byte.

**How it showed.** 12.5 MiB of live flows took 68 to 85 MiB, past a `max_bytes` of 64. The host counted 15.

**Cause.** Btrfs frees an extent only when none of it is in use. The store counted each hole as free, so no segment looked sparse.

**Fix.** On Btrfs a segment counts up to its last byte that is held, so compaction frees it. Holes are still punched, since on a full disk they may free the room that a compaction needs. The cost is more compaction there, and up to twice the live bytes counted against `max_bytes`.

**Tests.** `btrfs_keeps_released_space.py`.
