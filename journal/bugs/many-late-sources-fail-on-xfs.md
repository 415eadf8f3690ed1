# Very many late sources failed sound ones on XFS

**Found by** the tester of the fixes to sources.

**How it showed.** With 35,000 late sources in separate directories and no fault, synced ones gave `source_missing`.

**Cause.** Our own fix took 3 s between two looks for a sender that had been away. A round of so many looks is planned to take longer.

**Fix.** The opener's threads note whether they were ever stopped for that long, and only that counts.

**Test.** `stopping/many_late_sources_fail_on_xfs.py`.
