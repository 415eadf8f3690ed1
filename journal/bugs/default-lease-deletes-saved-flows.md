# The default lease deleted saved flows

**Found by** tests of verdicts, and documented before. A flow of an open coflow was saved and read. After ten minutes with no call the coflow
was released, though nobody had asked for a lease.

**Cause.** Every lapse was a release, and a coflow that was not complete always had a lease.

**Fix.** A lapse fails an undecided coflow. It releases only if the owner or the operator chose a lease, which `complete_ms` already recorded, or if
the coflow has no flows. `limits.complete_lease_ms` now covers failed coflows too. The steward's count of saved flows cannot stand in for "nothing to
lose": a receiver may be down, or have a disk away.

The failure frees the reservation, and not the bytes of unfinished flows. To a receiver with a disk away, a saved flow can look unfinished, and discarding it
would delete the rest when the disk returns.

**Cost.** An abandoned coflow keeps its bytes, quota and record, and holds up a drain, until it is released.

**Tests.** `default_lease_deletes_saved_flows.py`, and `the_default_lease_fails_a_coflow_and_deletes_no_flow_before_the_operators`. The soak now
counts an unasked release of any coflow with flows as a wrong answer.
