# A sender that had been cut off blamed its healthy receiver

**Found by** tests of the core, as a suspicion. The protocol's tests showed it.

**How it showed.** A sender was cut off just before its last acknowledgement. Its flows were saved, so nothing failed. When it came back, the open coflow failed with `host_lost`, and named the receiver.

**Cause.** It had found the receiver silent for the host timeout, and reported that as soon as it could.

**Fix.** Before the verdict, a receiver's time begins again whenever the sender checks and finds its steward silent too. If the steward ignored such a fault, the sender would stay doomed for later batches.

**Cost.** A flow across a cut link fails later if its steward dies meanwhile, by up to a host timeout.

**Test.** `a_sender_that_was_cut_off_before_its_last_acknowledgement_blames_nobody`.
