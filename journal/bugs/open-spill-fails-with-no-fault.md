# Finished extents of a file that stayed open failed their coflow

**Found by** tests of the fixes to sources.

**How it showed.** A producer submitted 1,000 extents of a spill file that it kept open, and went on appending. With no fault, the coflow failed with `source_changed`. On tmpfs the open descriptor was enough. 0.3.0 completed it.

**Cause.** [My fix](restarted-sender-sends-half-written-source.md) judged each source by when its own pass began. Sources take turns, so the later ones were always late, though their file had been found in time.

**First fix.** A writer that the file had while the call was sure to be unanswered is its producer. For the sources that share that look, the file may then grow past extents that have lengths, and on tmpfs its times count. A write that does not lengthen it still has them wait.

That left a file that is first looked at over 100 ms after the call waiting for its writer, and [an overwrite unseen](append-hides-overwrite-of-open-file.md).

**Fix.** The call now [waits for the digests](append-hides-overwrite-of-open-file.md) of an open file, and what is written after them does not matter. The sender must reach the file, or be seen to get through others, within about a second, the
time for which a call waits for any member.

**Tests.** `a_call_waits_ten_seconds_for_the_digest_of_a_file_that_has_a_writer`, and the script `open_spill_fails_with_no_fault.py`. That seldom failed, so `open_spill_fails_on_slow_sender.py` holds the sender up for 0.25 s.
