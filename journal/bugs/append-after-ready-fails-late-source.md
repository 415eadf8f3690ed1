# An append after `ready` failed a late source

**Found by** the tester of the fixes to sources.

**How it showed.** A spill file was renamed into place, and `ready` answered. The producer appended its next run, outside the extent, and the coflow failed with `source_changed`.

**Cause.** `ready` answered once the source was open, while [its sum](../bytes-of-the-call.md) was still being taken.

**Fix.** It waits for the sum too. So it takes as long as a read of the coflow's late sources that are in place on the host, as it did for those that are not quiet.

**Test.** `stopping/append_after_ready_fails_late_source.py`.
