# A sender's next batch fails a coflow for a source that nobody needs (open)

**Found by** the tester of the fixes to copies and membership.

**How it showed.** A saved flow's source was deleted, its receiver was rerouted, and the stand-in got the former copy. A sound batch from the same sender then failed the coflow with `source_missing` for the first file.

**Cause,** by the tester's reading. It is a gap in [the earlier fix](missing-source-fails-saved-coflow.md). `steward/crew/member.rs` clears `may_have_delivered` and the settled waiver at any new send. The sender repeats its old fault, which now counts.

**Fix to try.** Keep the waiver for the batches that it has settled, and end it only when one of their flows must be sent again.

**Test.** `next_batch_ends_waiver.py`, which is expected to fail.
