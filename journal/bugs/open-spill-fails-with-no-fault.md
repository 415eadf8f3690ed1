# Finished extents of a file that stayed open failed their coflow

**Found by** the tester of the fixes to sources.

**How it showed.** A producer submitted 1,000 extents of a spill file that it kept open, and went on appending. With no fault, the coflow failed with `source_changed`. On tmpfs the open descriptor was enough. 0.3.0 completed it.

**Cause.** [My fix](restarted-sender-sends-half-written-source.md) judged each source by when its own pass began. Sources take turns, so the later ones were always late, though their file had been found in time.

**Fix.** A writer that the file had while the call was sure to be unanswered is its producer. For the sources that share that look, the file may then grow past extents that have lengths, and on tmpfs its times count. A write that does not lengthen it still has them wait.

**What is left.** A file that is first looked at over 100 ms after the call, and is being appended to or is on tmpfs, still waits for its writer: nothing tells that from a rewrite. A producer that both overwrites and lengthens a file that it submitted open,
before the sender has its digest, [is not seen](append-hides-overwrite-of-open-file.md). [Asking the steward](stepped-clock-misdates-call.md) would widen the 100 ms to a second.

**Tests.** `a_producer_that_was_found_in_time_may_append_but_not_overwrite`. The script `open_spill_fails_with_no_fault.py` passed five runs of five, and stays marked for what is left.
