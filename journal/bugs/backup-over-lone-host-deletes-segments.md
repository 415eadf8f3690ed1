# A backup over a lone host's directory had its newer segments deleted

**Found by** tests of the operator's tools.

**How it showed.** A backup was copied over a lone host's directory. One host timeout after the start, the bytes of the coflows that had completed since the backup were deleted.

**Cause.** The old journal was sound and named every disk, so the start took the newer frames for the last second before a crash, and did not [doubt it](damaged-journal-deletes-flows.md). The inquiry then deleted flows that no record claimed.

**Fix.** A copy replaces files, and takes no name away. So the journal's count is also noted in the name of an empty file: at a boot's first write, within a second of any other, and at a clean stop.
It is noted only once synced, so no crash leaves it ahead. A journal that is behind it is doubted.

| Option | Against it |
|---|---|
| Record a clean stop in the journal | Misses a backup of a running host |
| Keep all flows that no record claims | A frame may reach the disk before its coflow's record, so plain crashes would leave bytes for an operator |
| Note every commit | A file is created and removed on the path of every verdict |

**Cost.** A busy disk has one empty file created and one removed each second, by the journal's thread.

A backup from the last second before a crash [passed for that crash](backup-just-before-crash-deletes-flows.md).

**Left.** The newer coflows' records are gone in any case, so their bytes are kept and listed, and not served.

**Tests.** `backup_over_lone_host_deletes_segments.py`, and `a_backup_that_is_copied_over_the_directory_does_not_pass_for_a_crash`, which also has a running host. The store's tests that count or damage a disk's files now leave this one out.
