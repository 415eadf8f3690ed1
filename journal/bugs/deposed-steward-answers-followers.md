# A deposed steward answered followers from memory

**Found by** a tester of the control plane, on real daemons.

**How it showed.** After one pause or cut of the steward, `GET .../batches?wait_ms=` there called a failed coflow `open` for up to a quarter of its lease. Those calls renewed nothing, so a lease of 64 s deleted a flow 60 s after the last.

**Cause.** A wait trusts an old write, since the verdict's write is still to come. A follower with an event at hand was answered without that one. The wait for trouble had had the same bug.

**Fix.** [One check](../fresh-answers.md) of every answer. It also closed two cases that nobody had shown: under a lease that deletes, a read of partitions and a loan's later calls were answered from memory.

**Tests.** `wrong/deposed_steward_gives_follower_old_status.py`, `leases/lease_deletes_under_answered_follow_calls.py`, and `under_a_lease_that_deletes_it_answers_no_kind_of_call` in `control/deposed.rs`.
