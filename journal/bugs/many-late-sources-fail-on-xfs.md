# A sender that awaits very many late sources fails sound ones on XFS

**Found by** the tester of the fixes to sources.

**How it showed.** With 35,000 late sources in their own directories, one that was synced and renamed into place failed with `source_missing`. 0.5.0 sent it.

**Cause.** By reading: at 10,000 looks a second a round takes over 3 s, after which our [proof against a failed writeback](../bytes-of-the-call.md) takes a file for unwatched.

**Fix.** None yet. A longer allowance would let more failed writebacks pass. A declared `crc32c` avoids it.

**Test.** `stopping/many_late_sources_fail_on_xfs.py`, expected to fail.
