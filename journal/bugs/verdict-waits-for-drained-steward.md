# A verdict waited for a receiver that had been drained

**Found by** the soak, at seed 4091000804.

**How it showed.** A host had admitted an open coflow and received some of its flows. It handed them over and left. After the seal, the verdict and reads waited for nearly the host timeout.

**Cause.** The next steward had only that receiver's receipt, and took receipts only where it would otherwise blame a host.

**Fix.** It takes them at once if every silent receiver with one has an heir.

**Test.** `no_verdict_waits_for_a_drained_receiver_that_was_the_steward_too`.
