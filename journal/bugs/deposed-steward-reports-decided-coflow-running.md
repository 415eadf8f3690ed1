# A deposed steward answered `running` after the verdict

**Found by** tests of verdicts. A steward was paused, another took over and cancelled its coflows, and a wait with
`until=trouble` at the first host then said that they were running.

**Cause.** `Steward::hold` trusted a recent write in place of a new one: for a quarter of the lease for a wait, and for a second on a decided
coflow. A deposed steward sees trouble too, and answered with it.

**Fix.** Every status follows a write that was sent after the call came. A watch that sees trouble makes one before it answers. Only "no verdict
yet, ask again", which no client sees, still goes without. The second that a new term added to the lease made up for that trust, and is gone.

**Cost.** A status of a decided coflow, and news of trouble, take one more round trip to the keepers, with no sync, and need a quorum.

**Tests.** `deposed_steward_reports_decided_coflow_running.py`, and `deposed.rs` in the protocol's tests.
