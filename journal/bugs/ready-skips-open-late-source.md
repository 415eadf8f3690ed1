# `ready` skips a late source that has a writer (open)

**Found by** the tester of the fixes to sources.

**How it showed.** With no fault, a producer renamed a file that it still had open for writing, got 204 from `ready`, and wrote its next output there. The coflow completed with the later bytes. 0.5.0 does the same.

**Cause,** by the tester's reading. A source that awaits its writer has no sum, so it is not among the unlogged ones, and `log_sums` finds nothing to wait for. sources.md says that such a source is sent as it is once its writer has gone, but api.md that 204 covers all that are in place.

**Fix to try.** Have `ready` read such a source, as a call does an ordinary one that has a writer. Failing that, give `unavailable` while any source that is in place lacks a sum.

**Test.** `ready_skips_open_late_source.py`, which is expected to fail.
