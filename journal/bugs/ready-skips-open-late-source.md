# `ready` skipped a late source that had a writer

**Found by** the tester of the fixes to sources.

**How it showed.** With no fault, a producer renamed a file that it still had open for writing, got 204 from `ready`, and wrote its next output there. The coflow completed with the later bytes. 0.5.0 does the same.

**Cause.** The opener let a `ready` go after any try, also one that was to be repeated. Such a source had no sum, so `log_sums` found nothing to wait for.
A file that changed during its read, revoked roots and a silent user directory did the same.

**Fix.** A `ready` now waits until each late source has its digests, has failed or is found missing.
The other idea was to read the file in spite of its writer. But `ready` covers all of a coflow's sources on the host, so one task's call would have summed a file that another had yet to flush.
By reading, an opening can also end with no sum that counts: one during the call of a file that could hide a writer, or one that a recheck replaces. So `log_sums` now waits for those too. Only the first has a test.

**Cost.** A late source that stays open for writing holds up every `ready` of its coflow on that host, which gives `unavailable` after the call timeout. A producer that closes its file only after the 204 now fails.

**Test.** `bytes/ready_skips_open_late_source.py`. It used to race its own rewrite, and now checks that no 204 comes before the close. In Rust, `ready_waits_for_a_late_source_that_is_being_read_during_its_call`.
