# Backups of a whole cluster from just before a power cut had newer flows deleted

**Found by** work on [the fix for a lone host](backup-just-before-crash-deletes-flows.md), as its limit. A later test showed it.

**How it showed.** Three hosts on XFS were backed up, completed a coflow, and lost power at once. With the backups copied over their directories, its bytes were deleted, in 2 of 3 runs. With the cut 0.3 s or more later they stayed, in 5 of 5.

**Cause.** Only a lone host synced its `reached-` file, since peers tell the others that they have gone back. Here no peer knew.

**Fix.** Every host syncs the note that comes with a new segment.

**Cost.** One more sync of the directory, on the journal's thread, for each new segment and each disk. This was not timed.

**Test.** `backup_of_whole_cluster_before_power_cut_deletes_flows.py`.
