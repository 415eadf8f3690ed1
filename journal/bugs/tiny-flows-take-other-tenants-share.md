# A tenant with tiny flows took another's share

**Found by** tests of the transport.

**How it showed.** Beside 200,000 flows of 100 bytes, a tenant of equal weight had 8% of the link. With no weights it had 0.1%.

**Cause.** Each grant books at least a sixteenth of a burst, but shares and ranks counted only the flow's bytes.

**Fix.** Tenants' shares, overdue marks, the clocks of `fair` and `fifo-lm`, and the test for a heavy coflow count that cost. A coflow whose flows cost a host more than its declared bottleneck ranks as one that has outgrown it, which needs nothing new on the wire. On slow links [the budget](small-flows-pass-control-budget.md) binds first, and the other tenant has 85%.

**Test.** The script `tiny_flows_take_other_tenants_share.py`, and `tiny_flows_count_for_what_they_cost_the_link` in `transport/tests/budget.rs`.
