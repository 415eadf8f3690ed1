# Flows that no host knows

## The problem

A backup from the last second before a crash, copied over a directory, deleted that second's confirmed flows. The store could not tell the result from a crash during a
submission: both leave flows that no record names. The control plane then asked every host about the ticket, and deleted when none knew it. It also deleted when the keepers
answered `not_found` to a member that had never heard of its admission, which a member that has reported all its flows may not have.

Earlier fixes had the store guess which case it was in, and mark doubted coflows with an empty spare. Each guess left a case.

## The rule

Absence deletes nothing. Flows go when their ID is released, or when the client submits it again and this host never heard that the first ticket was admitted.
That needs the ID wherever the bytes are, so each frame's table ends with the ticket and the ID of its coflows.

| Option | Why not, or what it costs |
|---|---|
| Adopt every unknown ticket under a made-up ID, a change of one line | It ends the loss, but every crash during a submission then leaves bytes for an operator |
| Sync the member's record before its first frame | A sync in the path of each short stage, and no help once the journal is damaged. Not built |
| The ID as an empty flow | A piece for each coflow, which another writer's frame can overtake. Not built |
| The ID only in a coflow's first frame | That frame can be in the segment that is lost. Not built |
| The ID in every frame | At most 34 bytes for each coflow in a frame, which is padded to 4 KiB. Chosen |

Compactions do not copy the ID, since the journal has it by then. Flows that were compacted and then lost their journal still get a made-up ID.

The steward used to answer `not_found` both for another ticket and for none. It now answers `conflict` for the first, and for an ID that was released before its admission.
That made the draft's other members needless as witnesses, so their memory of 4,096 refused tickets is gone, and so is the empty spare.

## What keeping costs

| Trouble | Answer |
|---|---|
| A kept draft would hold its whole reservation | It is closed as a failed coflow is, and is charged for its bytes alone |
| Its bytes could leave no room for the client's own repeat, for ever | A repeat that does not fit drops the refused drafts of its ID first. One that fits leaves them until it is admitted |
| The member asked again only after 16 host timeouts | A draft asks at doubling intervals, and at once when its ID joins again |

A draft that this boot has had from its start, with no whole flow, goes at once: nothing of it can have been confirmed.
Any other whose client never comes back stays until an operator releases it. That cannot be helped, as its disk is the same as that of a complete coflow whose records are all lost.

## What the soak found

With no other change, 160 of seeds 0 to 1,499 ended with a kept draft. Among them were drafts that had been refused while their receiver was down, whose clients have no reason to come back.
So a steward's host remembers the last 16,384 drafts that it gave up, and tells an inquiry. How many seeds that mends alone was not measured. For the rest the soak's operator releases, once and at the end, the flows
whose ticket no status has named. It then found a draft that kept its reservation after `expired`, and in seed 1819 one that was kept with no bytes at all.

**Tests.** `drafts.rs` among the control plane's tests, `backup_without_newest_segment_deletes_flows.py` and `draft_stays_if_its_sender_restarts_too.py`.
