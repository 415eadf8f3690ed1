# A source that can never fit stalls small ones

**Found by** the tester of the fixes to batches and sources.

**How it showed.** A coflow of 1 s took 70, 71 and 11 s beside a saved flow that was too large for their sender.

**Cause,** by reading. Our fix has sources that are short of room take turns. One keeps its turn through all its retries, and nothing sees that it can never fit.

**Fix.** None has been tried yet.

**Test.** `oversize_kept_source_stalls_small_ones.py`, which is expected to fail.
