# A keeper with a hung disk grew without bound

**Found by** following up earlier suspicions.

**How it showed.** It grew by 230 bytes for each status call on other hosts: 1.7 GB in 80 s.

**Cause.** Every vote waited for the sync that never came.

**Fix.** With 65,536 votes waiting, it ignores requests for more, as if they were lost. Letting a later vote replace an earlier one would starve a keeper whose disk is only slow.
Released coflows' last records are still queued for the disk.

**Tests.** `tests/faults/stopping/hung_keeper_grows_without_bound.py`.
