# `leave` wedged a rerouted receiver that was also the steward

**Found by** the tester of the record. 0.5.0 does not have it.

**How it showed.** Once the host's removal was chosen, its daemon used all of a core, and answered no call, peer or SIGTERM.

**Cause.** A removed host never counts as answering, so the gate asked for its list again at each answer. At the steward's own host both are local messages, and one event never ended.

**Fix.** The gate asks nothing of a host that has left, and gives it no clearance to depart.

**Test.** `leave_wedges_rerouted_steward.py`.
