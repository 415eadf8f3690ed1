# One blocked source made every later call take 10 s

**Found by** further tests of the fixes to sources.

**How it showed.** A sender was paused during the first of 12 batches from an open spill file. Each later call took 10 s, so the producer did not close the file within the host timeout, and the coflow failed.
A batch of two closed files, one of which hung, took 10 s too.

**Cause.** A regression of [the hold for many sources](append-hides-overwrite-of-open-file.md). A hold ended only when the sender had checked the log up to its call, and one blocked source stops that count.

**Fix.** Each hold has an end of its own. One for digests ends a second after they are taken, and one for many sources 3 s after the sender last got through one. Either ends sooner once the sender has checked its sources.
A source that has outlasted its call, and waits for its writer, no longer stops the count once more work comes. Without that, each later call would still take a second.

**Cost.** A source that hangs beside others holds its own call for 3.3 s, where 0.3.0 took 1 s. A gap of 1 s would give up on an open file behind one slow opening. Later calls take 1 s while it hangs, as before.
A sender that is getting through many sources says so four times a second.

**Tests.** `a_blocked_source_does_not_hold_later_calls` and `a_source_that_hangs_holds_its_call_only_briefly`.
