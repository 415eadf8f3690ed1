# A restart during `helm upgrade` stopped the roll-out

**Found by** the tester of the operator's tools.

**How it showed.** A container of 0.5.0 that restarted before its turn exited at every start. Among three pods the upgraded one then never caught up.

**Cause.** The chart rewrote one secret in place, and our own fix had put `api.contained` in it, which 0.5.0 refuses.

**Fix.** The secret is named by its contents, and older ones stay. That of 0.5.0 is kept by a `lookup`, which only a real API server runs.

**Cost.** Old secrets stay until an operator deletes them.

**Tests.** `restart_during_helm_upgrade_deadlocks.py`.
