# A hold stayed in the record after its host's restart

**Found by** the tester of the leases' fixes.

**How it showed.** A host restarted under a hold, the hold ended, and the host died later. The lease never lapsed.

**Cause.** [Our own fix](lease-lapses-under-cut-off-hold.md). A hold's number was only in memory, so no later boot reported its end. We had seen that, and wrongly judged it harmless.

**Fix.** The number names the boot. A steward drops an earlier boot's holds when the host records a new one, or once it has heard the later boot for a minute. Dropping them at the restart would leave a stored hold unrecorded for a while.

**Cost.** A steward watches the links of hosts with lasting holds. A probe every 10 s, which we tried first, let the link be forgotten in between.

**Tests.** `ended_hold_stays_recorded_after_restart.py`, and `a_hold_that_a_restart_has_ended_leaves_the_record`.
