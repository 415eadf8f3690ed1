# After a damaged journal, the bytes of a draft stay until an operator frees them

**Found by** tests of the store's fixes. It came with [the fix that keeps unclaimed flows](lost-journal-deletes-unclaimed-flows.md).

**How it shows.** A submission's host dies after a receiver has saved a flow of its draft. That receiver restarts with a damaged journal. The client repeats the submission, which gets another ticket,
and releases it. The receiver keeps the draft's bytes, and lists them under an ID that it made.

**Cause.** Segments name tickets and not IDs, and no keeper ever stored the draft's ticket. So nothing ties the bytes to the release.

**Fix.** The draft's sender knows both, and is refused when it asks for its share again. It now remembers such tickets with their IDs. When an inquiry names one, it asks the keepers again,
and once they say that the ID is released it passes that on. That is the proof on which the receiver would have acted, had it known the ID.

**What failed.** Twice we had the sender take another ticket's admission as proof. But a host that only sends is told neither of the admission nor of the verdict.

**Cost.** Up to 4,096 tickets in each host's memory, and one call for each that an inquiry names.

**Still open** where the ID is never released, or the senders have restarted since they were refused. To store those tickets would cover the second case, and was not tried. To the receiver this is then the same as a complete coflow whose keepers have all lost their journals, or lack the disks that have them. These rules were weighed, and not built:

| Rule | Why not |
|---|---|
| Delete once no host knows the ticket | That deleted saved flows |
| The draft's sender says that it was given up | It cannot tell "another ticket" from "no record" |
| Tickets carry a hash of their ID | 32 bits against 400,000 records would match wrongly once in 10,000 inquiries, and delete |
| Each coflow's ID is written to the segments | Sound, but it costs every coflow a piece on each receiver, which 0.3.0 would take for a flow after a roll-back |

Saved data wins, so the bytes stay. `tagflow list` shows them, and a release on that host frees them.

**Tests.** `damaged_journal_keeps_draft_for_ever.py`. `draft_stays_if_its_sender_restarts_too.py` is expected to fail.

**Since then** each frame has its coflow's ID, which [replaced this fix](../unclaimed-flows.md) and ended that case.
