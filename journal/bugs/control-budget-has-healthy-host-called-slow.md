# A host that waited for the budget was reported slow

**Found by** tests of the transport's fixes.

**How it showed.** A wait with `until=trouble` named the receiver of 20,000 tiny flows.

**Cause.** [The budget](small-flows-pass-control-budget.md) idles a link on purpose, and the steward took that for a fault.

**Fix.** A host reports that wait as it does one for its rack's link.

**Test.** The script `control_budget_has_healthy_host_called_slow.py`.
