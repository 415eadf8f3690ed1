# A finished sender that had once restarted still failed its coflow by dying

**Found by** tests of the stewards' fixes. The sender restarted with its source untouched, died later, and the coflow got a new steward.

**Cause.** Receivers cannot tell whether the stamps of a source that was opened twice are of one opening. Only the sender's tally shows that, and a takeover forgot it.

**Fix.** If a sender may have opened a source twice, or stands in, the steward notes its tally in the log a second after its report. A later steward takes [the receivers' word](finished-sender-fails-coflow.md)
if it adds up to that. The entry has the shape of a page of sums, which 0.3.0 keeps and ignores.

**What is left.** Such a sender is awaited if it and its steward die within that second, or if a reroute later takes some of its entries, which changes the tally.

**Cost.** One synced write in a coflow that goes on after a restart, a reroute or a takeover, and at most one a second while batches are added to it.

**Tests.** `restarted_finished_sender_fails_coflow.py`, and `a_finished_sender_may_die_with_its_steward_though_it_has_restarted_or_stands_in`.
