# A repeated batch's status hid a destroyed holder

**Found by** a tester of the control plane, on real daemons.

**How it showed.** A second after one holder of a complete coflow with two copies had died, the owner repeated a batch. Its status had no `at_risk`.

**Cause.** Each kind of call chose for itself whether to ask the holders. A repeated batch or reroute did not.

**Fix.** `hear_holders` is the last step to every status. It asks them for any client's call that came after the coflow was complete.

**Cost.** Those calls now take a round trip to the holders, and up to 2 s if one has just died.

**Tests.** `copies/repeated_batch_hides_destroyed_holder.py`, and `every_status_of_two_copies_shows_a_holder_that_has_died` in `control/batches.rs`.
