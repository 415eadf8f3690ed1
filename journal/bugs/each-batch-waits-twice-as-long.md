# The wait for `saved` doubled with each batch

**Found by** the tester of batches.

**How it showed.** Independent batches that each named a growing file twice waited 1, 2, 4, 8, 16 and over 30 s.

**Cause.** The lull before a round of checks doubles, so that earlier sources are not read again for every batch. It went on doubling after those sources' batches had their fates.

**Fix.** A batch's fate starts the doubling afresh. Seven batches each waited about a second.

**Test.** The script `each_batch_waits_twice_as_long.py`.
