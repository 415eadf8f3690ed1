# A second large batch from open files stalled the sender and failed the coflow

**Found by** tests of the fixes to sources. A regression from `696bb442`.

**How it showed.** Two batches each named an extent from each of 10,000 finished files that stayed open, or 20,000 extents of one from last to first. With no fault, the coflow failed with `source_changed` after a minute,
and the sender's other coflows waited over 4 s. A preallocated file did the same.

**Cause.** An open file [counts as changed](mapped-file-rewritten-between-batches.md) in each batch. Each new source that found that searched all the coflow's sources, on the engine's thread. The call's hold ended meanwhile,
and the remaining sources waited for a writer that never went.

**Fix.** Such a source is taken off offer and joins the doubts, which share one search. The pause before it is 5 ms, or 2 µs for each source if that is longer. Meanwhile the sender vouches for no source,
so no verdict can come before the check.

**Cost.** That pause, for a batch that causes a check. Earlier batches are [still read again](preallocated-spill-is-read-quadratically.md). On a machine with a load of 135 on 32 cores, the test's two cases complete in 12 and 14 s,
and a small coflow beside them took up to 0.3 and 1.9 s.

**Test.** `second_batch_of_open_file_stalls_sender.py`. The original script had limits in seconds, which load could pass, so this one has 4,000 files and compares the sender's CPU for the two batches.
Before the fix it gave `source_changed`, with 32 and 584 ticks. Now it completes, with 48 and 72.
Its first limit, ten times the first batch plus 50 ticks, let the unfixed `67e4cd11` pass once in 9 runs, as tests of declined flows found. It is now five times plus 50.
