# A copy was deleted, or its host let go, on an old word

**Found by** the testers of copies and of batches, and the design review.

**How it showed.** `leave` said that a host could stop, and deleted its flows, for an heir that was dead or damaged. A verdict deleted a rerouted receiver's flows while their stand-in was silent. A holder that returned deleted the last copy. A sender left on a read-back from its earlier boot.

**Cause.** Each way of moving a flow judged by reports that the steward had kept, of any age. A copy counted as sound because it was made later. An excuse ignored a write that was dropping its heir, and outlived its steward. Departures were numbered from 0 in each boot.

**Fix.** One gate, `holders/gate.rs`, makes the only value with which a copy is unlisted, a former copy deleted or a holder excused. Its witnesses read their flows back for that one wish, and then list them in answer to a question that is at most a second old. Only a host that answers loses a copy. A sender's vouchers are asked at the end of its wait, and again if their words are old by then. Departure numbers start at random.

**What failed.** The gate first asked the leaver for its list only once. A leaver that then found a flow damaged waited for ever for an heir to list that flow. A new kind of question would have been simpler than a read-back followed by a list, but 0.5.0 could not answer it, and no host could have left during an upgrade.

**Cost.** Each moved or rerouted lot is read once more, at its new host. A dead holder stays listed as `silent` until it returns or is removed. A witness can still die just after it has answered.

**Tests.** `tests/walk` in the protocol crate. In `tests/faults/copies`: `verdict_drops_last_copy_for_dead_heir`, `verdict_drops_former_copy_for_silent_stand_in`, `failed_coflows_holder_leaves_on_old_word`, `old_read_back_drops_failed_coflows_copy`, `leaver_is_excused_by_copy_being_dropped` and `restarted_sender_leaves_on_old_read_back`.
