# A lone host waited for a journal that had been moved twice

**Found by** tests of the fixes to the store. [The fix for a further move](stale-journal-moves-on-without-its-wait.md) caused it.

**How it showed.** Files moved from a to b, and on to c. After one start on a, its files were moved to c too. There every older coflow answered `unavailable`, although no file was away.

**Cause.** The waits went along with a move, and the `took-` files that end them did not.

**Fix.** A clean stop gives each `took-` file a twin whose name matches `segment-*`. A directory that is brought a journal makes `took-` files of those.

**Cost.** A stop creates and syncs one empty file for each earlier move.

**Test.** `twice_moved_journal_is_awaited.py`.
