# A lone host waits for a journal that is in its directory

**Found by** tests of restores, in 1 of 78 random runs of moves. A regression against `2f404a33`, by reading from `f9c061ea`. 0.3.0 gives `not_found`.

**How it showed.** Files moved from a to d, and the host ran there. It was started on a, whose files moved to b, and on a again. Once b's and a's files were in d, older coflows answered `unavailable`.
One more restart cured it, and nothing was lost.

**Cause,** by reading. In `carry::taken_away`, a's second copy brought a wait for its first, which lay beside it. That one was stale, so it ended no wait, and its `took-` file was only made later.

**Fix.** `a5777694`, made for other faults of moves, lets any copy in the directory end the wait for its own tag.

**Test.** `journal_in_directory_is_awaited.py`. The test saw it fail on `67e4cd11`.
