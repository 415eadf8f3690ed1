# A sender's restart failed sound files on busy XFS and Btrfs

**Found by** the tester who checked a record of clients' calls, and our own count.

**How it showed.** With a reader on the disk, 145 of 671 coflows failed whose sender was away. An empty file failed on an idle disk too.

**Cause.** Nothing that outlasted the daemon could tell them from a failed overwrite.

**Fix.** [One rule](../lost-pages.md) replaces the proofs. The sentinel can. None of 691 fails.

**Tests.** `stopping/restart_fails_written_file_on_busy_xfs`, `stopping/restart_fails_empty_file_on_xfs`.
