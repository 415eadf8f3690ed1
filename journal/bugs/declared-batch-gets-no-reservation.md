# A declared batch got no reservation

**Found by** tests of the verdicts. A batch of 30 MB was accepted, a newer coflow took its room, and the older one failed with `over_quota`.

**Cause.** The 30 MB vanished in the maximum with 60 undeclared MB of an earlier batch.

**Fix.** [The charge by batches](restart-charges-saved-batches-twice.md). An entry with its own `bytes` also counts apart from the rest of its batch.

**Tests.** `declared_batch_gets_no_reservation.py`, and `an_undeclared_flow_leaves_its_own_batch_the_room_that_was_declared`.
