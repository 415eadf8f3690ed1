# A receiver whose fault a reroute explained had lost its reservation

**Found by** reading, as a suspicion. The protocol's tests showed it.

**Cause.** A member that has found a fault gives up its reservations, and kept no note of them. A reroute can clear the fault before the steward has heard of it, and others could then take the declared room.

**Fix.** They only lapse, and count again with the reroute if they still fit. If not, the flows ask for room as they come, as before.

Another lead was that a reroute fails a full host which gains nothing by it. `a_full_host_that_gains_nothing_by_a_reroute_fails_nothing` tries three kinds, and passed with no change.

**Tests.** `a_receiver_whose_fault_a_reroute_explains_has_its_reservation_again`.
