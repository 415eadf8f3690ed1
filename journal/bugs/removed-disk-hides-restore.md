# A removed directory hid a restore

**Found by** a tester of the fixes for removed disks. 0.5.0 has it too.

**How it showed.** A lone host's disk was backed up. Its other disk was removed, and stayed listed. A coflow completed, and the first disk was restored. The host served at once: that coflow was `open` and then `cancelled`, and a later one was `not_found`.

**Cause.** The removed directory keeps its journal as it was at the removal. That was later than the backup and showed no sign of a copy, so the plan took it for the original that vouches for the rest.

**Fix.** A start judges twice whether its journals are copies: with all of them, and without those whose disk no `reached-` file names, which is how a removal leaves one. Either finding makes it wait. To leave the removed journal out altogether would make a copy of a host that has only that directory at first.

**Wrong guess.** That the file `removed` could tell. It is deleted before the survey.

**Cost.** Such a host needs `tagflow restore accept` after a restore, as one with no removed directory does.

**Open.** If the restored disk is mounted late, [a later fix](original-disk-vouches-for-restored-one.md) makes the coflow answer `conflict`. One that only the lost journal had is still `not_found`, as after any wipe of a quorum.

**Tests.** `removed_disk_hides_restore.py`, and `removed_disk_hides_late_restore.py`, which is expected to fail.
