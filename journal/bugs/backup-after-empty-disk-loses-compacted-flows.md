# A restored disk's compacted flows were deleted if the host ran on an empty disk first

**Found by** tests of restores. No regression: `2f404a33` and 0.3.0 lose them too.

**How it showed.** As in [the plain restore](restored-disk-loses-compacted-flows.md), but the host was first started on the empty replacement or with that disk off the list, or the start with the backup had a new third disk.
All 12 flows gave `data_lost`, and the restored segments were deleted. It passes with no compaction, and if the backup is copied over the started replacement.

**Cause,** by reading. `restored` in `recover.rs` gives up unless every directory has the lead's life. An empty directory has none, and a start with one begins a new life.
The backup is then read as a returned disk, which skips the extents in segments that the journal knows as out of use.

**Fix.** `restored` no longer asks for one life, only that every disk can be read and that there are as many as at the last start. A returned disk's extents in those segments count as unheard, so their flows become spares.

**Cost.** That of the plain restore, at these starts too. The flows that had been released since the backup still answered 410.

**Not covered,** by reading: a restore at a start that also lacks another disk, and a backup that is put in place of an empty replacement while the daemon runs. `mend.rs` is unchanged.

**Tests.** `backup_after_empty_disk_loses_compacted_flows.py` and `backup_beside_new_disk_loses_compacted_flows.py`. Both cases gave `data_lost` before the fix. The start with the disk off the list passed once, in a variant that was not kept.
