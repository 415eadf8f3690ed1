# A backup from just before a crash or a power cut had newer flows deleted

**Found by** work on [the fix for backups](backup-over-lone-host-deletes-segments.md), as its limit. The power cut was a lead from a reading of that fix.

**How it showed.** A lone host was backed up, completed a coflow and was killed, within a second. With the backup copied over its directory, that coflow's bytes were deleted. On XFS a power cut 3 s after the coflow did the same.

**Cause.** The `reached-` file lagged by a second, and was never synced. So the old journal passed for that of the crash.

**Fix.** A restore overwrites the segments that the backup has, so it is newer ones that are left to keep. The first commit that knows of a new segment notes its count before it reports anything.
A lone host also syncs each note, before it removes the last. To keep every unclaimed flow, or to note every commit, had been weighed and dropped.

**Cost.** An empty file is created and one removed for each new segment. On a lone host that commit, and one each second, also waits for a sync of the directory. This was not timed.

Two cases were left: [a power cut of a larger cluster](backup-of-cluster-before-power-cut-deletes-flows.md), and [a backup without the newest segment](backup-without-newest-segment-deletes-flows.md).

**Tests.** `backup_just_before_crash_deletes_flows.py` and `backup_before_power_cut_deletes_flows.py`. The first used to give up on a machine too busy to crash within the second, and now judges its fifth try as it is.
