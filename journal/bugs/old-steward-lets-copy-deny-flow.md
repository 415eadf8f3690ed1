# Under a steward of 0.5.0, a failed coflow's copy denied a flow

**Found by** a developer, by reading.

**How it showed.** A copy that had lost a flow gave `cancelled`, though the receiver had it.

**Cause.** The search had replaced the question by which 0.5.0 names a fuller holder, and a steward of 0.5.0 does not search.

**Fix.** Under such a steward a copy asks that question, and an heir borrows, as in 0.5.0.

**Tests.** `old_steward_lets_copy_deny_flow`.
