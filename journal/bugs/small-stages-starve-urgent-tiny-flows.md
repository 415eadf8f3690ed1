# Short stages starved an urgent stage of tiny flows

**Found by** the tester of the transport's fixes.

**How it showed.** A stage of 3,000 flows at priority 3 took 7.5 to 13 s beside short ones at -3. 0.3.0 took 0.2 s.

**Cause.** [The budget](small-flows-pass-control-budget.md) holds only chatty coflows, but all spend it, and what was left was one flow for each 100 kB.

**Fix.** While others spend far beyond the budget, it is one for each 16 kB. The stage takes about 2 s, and short stages of a lower priority still pass it meanwhile. That pace at all times broke up the batches of messages, and slowed a chatty coflow that was alone.

**Test.** The script `small_stages_starve_urgent_tiny_flows.py`, and `short_stages_that_use_up_the_budget_do_not_starve_a_chatty_one`.
