# After a damaged journal, the bytes of a draft stay until an operator frees them

**Found by** the tester of the store's fixes. It came with [the fix that keeps unclaimed flows](lost-journal-deletes-unclaimed-flows.md).

**How it shows.** A submission's host dies after a receiver has saved a flow of its draft. That receiver restarts with a damaged journal. The client repeats the submission, which gets another ticket,
and releases it. The receiver keeps the draft's bytes, and lists them under an ID that it made.

**Cause.** Segments name tickets and not IDs, and no keeper ever stored the draft's ticket. So nothing ties the bytes to the release.

**Still open.** To the receiver this is the same as a complete coflow whose keepers have all lost their journals, or lack the disks that have them. We worked through four rules, and built none:

| Rule | Why not |
|---|---|
| Delete once no host knows the ticket | That deleted saved flows |
| The draft's sender remembers that it was given up | It may have restarted too, and cannot tell "another ticket" from "no record" |
| Tickets carry a hash of their ID | 32 bits against 400,000 records would match wrongly once in 10,000 inquiries, and delete |
| Each coflow's ID is written to the segments | Sound, but it costs every coflow a piece on each receiver, which 0.3.0 would take for a flow after a roll-back |

Saved data wins, so the bytes stay. `tagflow list` shows them, and a release on that host frees them.

**Test.** `damaged_journal_keeps_draft_for_ever.py`, which is expected to fail.
