# A paused stand-in was never sent the former copy

**Found by** the tester of the record.

**How it showed.** A sender had left, and its receiver was rerouted to a host that was paused for 9 s. The coflow failed with `host_lost` for the sender.

**Cause.** The former receiver gave up on the silent host, and nothing ordered the flows again before the sender's time was up.

**Fix.** The steward repeats the order at once if it does not hear the stand-in either, and otherwise when the cut has had its pause.

**Test.** `a_stand_in_that_was_away_at_its_reroute_is_soon_sent_the_former_copy`.
