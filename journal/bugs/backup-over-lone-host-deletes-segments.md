# A backup over a lone host's directory has its newer segments deleted (open)

**Found by** the tester of the operator's tools.

**How it shows.** A backup is copied over a lone host's directory. One host timeout after the start, the bytes of the coflows that completed since the backup are deleted.

**Cause.** The old journal is sound and names every disk, so the start takes the newer frames for the last second before a crash, and does not [doubt it](damaged-journal-deletes-flows.md). The inquiry then deletes flows that no record claims.

**Not fixed,** and not tried, for lack of time. A journal could record a clean stop, so that any later frame casts doubt on it. That would not cover a backup of a running host.

**Test.** `backup_over_lone_host_deletes_segments.py`, expected to fail.
