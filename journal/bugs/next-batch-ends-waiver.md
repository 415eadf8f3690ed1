# A sender's next batch failed a coflow for a source that nobody needed

**Found by** the tester of the fixes to copies and membership.

**How it showed.** A saved flow's source was deleted, its receiver was rerouted, and the stand-in got the former copy. A sound batch from the same sender then failed the coflow with `source_missing` for the first file.

**Cause.** It was a gap in [the earlier fix](missing-source-fails-saved-coflow.md). The steward ended a settled waiver at any new send. The sender repeated its old fault, which then counted.

**Fix.** A report lists the batches that have a missing source. A settled waiver lasts while the sender is asked only for flows of other batches, and while that list does not grow. To keep it without the list would hide a later batch's missing source, and hang the coflow.

**Left.** The fault still counts if the sender has 0.5.0 or owes a check of shared files, or if it gets its share again while the later batch is unsaved.

**Tests.** `next_batch_ends_waiver.py`, and `a_source_that_nobody_needs_fails_no_later_batch` with the two after it in `walk/stories.rs`.
