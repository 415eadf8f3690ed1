# A restored disk's compacted flows are deleted if the host ran on an empty disk first

**Found by** the tester of restores. Open. No regression: `2f404a33` and 0.3.0 lose them too.

**How it showed.** As in [the plain restore](restored-disk-loses-compacted-flows.md), but the host was first started on the empty replacement or with that disk off the list, or the start with the backup had a new third disk.
All 12 flows gave `data_lost`, and the restored segments were deleted. It passes with no compaction, and if the backup is copied over the started replacement.

**Cause,** by reading. `restored` in `recover.rs` gives up unless every directory has the lead's life. An empty directory has none, and a start with one begins a new life.
The backup is then read as a returned disk, which skips the extents in segments that the journal knows as out of use.

**Test.** `backup_after_empty_disk_loses_compacted_flows.py`, expected to fail. `restored_disk_loses_compacted_flows.py --added` shows the third disk.
