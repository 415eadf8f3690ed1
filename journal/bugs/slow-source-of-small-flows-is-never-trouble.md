# A slow source of small flows was never reported

**Found by** tests of the core. [An earlier fix](control-budget-has-healthy-host-called-slow.md) had caused it, and 0.3.0 did not have it.

**How it showed.** One of four senders of 4,000 flows of 4 kB read 50 a second. A wait with `until=trouble` ran out with no trouble.

**Cause.** A host said that it waited for the budget whenever any chatty coflow had asked, whether or not it had to wait, and said so for all its coflows.

**Fix.** It says so only after a flow was passed over for the budget's sake, and only for coflows that the budget applies to. The sender is named after about a second.

**Test.** The script `slow_source_of_small_flows_is_never_trouble.py`, and `only_a_coflow_that_the_budget_holds_back_says_so` in `transport/tests/budget.rs`.
