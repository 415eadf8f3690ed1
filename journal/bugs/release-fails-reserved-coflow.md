# A release failed a coflow that had a reservation

**Found by** tests of the store.

**How it showed.** Near `max_bytes`, a release started a compaction. Segments passed the cap, and a declared coflow failed with `no_space`.

**Cause.** A compaction wrote with no room of its own, and both copies counted against the free space until the old one was removed.

**Fix.** A compaction takes only segments whose live bytes fit in what the cap leaves, and in half of what the file system has. What it holds twice is not taken off the free space, and promised writes wait that moment.
So that a store at its cap can always go on, the last 1/64 of the cap is never promised, and a segment is no larger than that, or than 1 MiB. To move part of a segment was no way out: where holes cannot be punched it only takes more space.

**Cost.** A nearly full store offers up to 1/64 of `max_bytes` less, and at most 128 MiB. An empty one offers what it did. Older segments [needed more](capped-store-never-compacts.md).

**Tests.** `release_fails_reserved_coflow.py`, and `a_compaction_neither_passes_the_cap_nor_takes_promised_room`.
