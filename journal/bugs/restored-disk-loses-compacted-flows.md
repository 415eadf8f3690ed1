# A disk that was restored from a backup lost the flows that had been compacted since

**Found by** a reading of the store. A later test showed it.

**How it showed.** One of two disks died after a compaction had written to it, and its backup was put on a new disk. All of about 50 flows whose bytes the backup had gave `data_lost`, whether it came at a start or while the daemon ran.

**Cause.** The other disk's journal led, and placed them in the compaction's segment, which was gone. The restored segments passed for ones whose removal a crash had undone, and were removed.

**Fix.** While a segment in use is gone, those that are out of use are read, and its flows are kept as spares. A start doubts the journal for that.

**What failed.** A start first read only segments that the journal had forgotten. But it can still know a removed one, so the test still failed.

**Not covered,** by reading: a restore at a start that also lacks another disk. One with a new disk was [mended later](backup-after-empty-disk-loses-compacted-flows.md).

**Cost.** Such a start or mend reads those segments whole. Flows in them that were released too long ago for any host to remember stay until an operator releases them.

**Tests.** `restored_disk_loses_compacted_flows.py` and `disk_restored_while_running_loses_compacted_flows.py`.
