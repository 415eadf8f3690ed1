# The second of two disks that were moved back was deleted

**Found by** tests of the store's fixes.

**How it showed.** After a crash, two disks' segments were moved to a third without their journal, with a start between the two moves. The second disk's flows, 3 to 6 of 10, gave `data_lost`, and their bytes were deleted.

**Cause.** A start [doubts its journal](upgrade-with-move-deletes-flows.md) only for a segment that is numbered outside its own range. The first move stretched that range to the newcomers' numbers. Their siblings then passed for leftovers of removals.
New segments would have taken the siblings' names too.

**Fix.** Every start skips a random run of numbers, at least 2^24 and on average 2^45, and syncs that before it writes a segment. An unknown segment is the journal's own only if it was begun since the last start.
So names cannot repeat, whether or not a stop left a sign, which also ends [the reuse of a name after a crash](move-back-overwrites-segment.md). To begin a new life on finding strangers would have mended only this bug.

**What failed.** By itself that rule brought discarded flows back as spares, in two of the store's crash tests: a power cut undid the removal of an earlier boot's segment, which a snapshot had forgotten.
Snapshots now name such a segment until its removal is synced, and a start journals every segment that it finds.

The skip is in the journal's counter and not in `first_segment`, whose 0 still marks two stores of 0.3.0 that must not be joined.

**Cost.** A start syncs each disk's journal once more. Removing segments of an earlier boot takes a sync of the directory. A segment's number takes about 7 bytes in the journal, where it took up to 4.

**Tests.** `second_moved_disk_is_deleted.py`, which failed 3 runs of 3 without the fix, and `move_after_crash_reuses_segment_name.py`.
Two scripts waited for a rewrite of `segment-0*`, which `second_upgrade_leaves_old_holes.py` no longer has, so it did not wait and failed. They now watch every segment.
