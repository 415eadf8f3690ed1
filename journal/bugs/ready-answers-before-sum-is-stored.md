# `ready` answers before its sum is stored

**Found by** the tester of the fixes to batches and sources.

**How it showed.** `ready` answered 204, the sender was killed, and the file was reused. The coflow completed with the later bytes.

**Cause,** by reading. `ready` waits for neither the disk nor the keepers.

**Fix.** `ready` has the sums noted as those of later openings are, and waits for the steward's answer. So a steward with 0.5.0 serves it too.
A sender that had just restarted had nothing to look for, and answered at once. It now waits for its share first.

**What its tester found.** The steward took the note for a second version, so a former receiver no longer fed a new one. A note that repeats the first opening's sum now counts as none.
And a sender with an empty disk knew of no part, and answered unread. A host with no part now asks the steward, whose share precedes its answer.

**Cost.** On a host with no part, `ready` needs the steward and the owner's key. A `ready` that finds a new source takes a write at a quorum of the keepers, and gives `unavailable` without one.

**Tests.** `ready_stops_old_receiver_feeding_new.py`, `wiped_sender_answers_ready_unread.py`, `readied_source_completes_with_later_bytes.py` and `wiped_steward_sends_rewritten_late_source.py`.
