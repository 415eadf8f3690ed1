# A finished sender failed its coflow by dying, if it and then a receiver had restarted

**Found by** tests of the stewards' fixes. The coflow failed with `host_lost`, with every flow saved.

**Cause.** A receiver that has compared a saved flow with a second opening counts it under the new stamp, and did so only in memory. After its restart the tallies differed, and the steward
asked the dead sender to check again.

**Fix.** The receiver stores that with the flow's [term](receiver-down-at-verdict-loses-intact-copies.md), within 0.1 s, and counts a copy with that digest under the same stamp after a restart.
A tally by digests alone would have needed no record, but a sender that has restarted has stamps of both kinds once it gets another batch.

**What is left.** A receiver that crashes within that time, or comes back with an older disk, needs the sender again.

**Tests.** `finished_sender_fails_after_receiver_restart.py`, and `so_it_may_if_a_receiver_restarts_after_it`.
