# Small flows' padding took reserved room

**Found by** tests of the core, also once in 1,258 coflows under load. 0.3.0 does it too.

**How it shows.** A receiver has promised nearly all of its `max_bytes`. Of 40 admitted coflows of 100 bytes, about 15 complete. The rest, and one of 50 kB, fail with `no_space`.

**Cause,** by reading. Each write is padded to 4 KiB, and nobody reserves that. Padding counts as free only from 256 KiB, and only up to the room that is left, which a compaction needs. With nothing free, every unfinished coflow fails.

**Fix.** Having nothing to promise is no longer taken for a full disk: see [the reserve](../room.md#the-reserve).

**Test.** `padding_fails_reserved_coflow.py`.
