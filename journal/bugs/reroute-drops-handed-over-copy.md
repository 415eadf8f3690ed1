# A reroute deleted the copy that a receiver had handed over

**Found by** the tester of copies, and the design review.

**How it showed.** An open coflow's receiver left, and its owner rerouted it. The healthy heir deleted the only copy.

**Cause.** A copy whose lot had changed was dropped at once. The `conflict` that guarded it needed a steward that knew the heir, heard it, and saw the receiver out of the cluster. A failure dropped second copies in the same way.

**Fix.** Such a copy is *retired*: it stays in the record, is fed no more, and serves its flows if the coflow fails. It goes through the gate, once the lots that have its flows now have read them back. A failed coflow's second copy counts as handed over.

**What failed.** A verdict with two copies first waited to hear from retired copies too, and so for ever if one was dead.

**Cost.** A retired copy keeps its room until then.

**Tests.** The walk, `paused_heir_loses_handed_over_flows`, and the three `reroute_*` scripts in `tests/faults/copies`.
