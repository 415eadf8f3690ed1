# Short stages starved an urgent stage of tiny flows

**Found by** tests of the transport's fixes.

**How it showed.** A stage of 3,000 flows at priority 3 took 7.5 to 13 s beside short ones at -3. 0.3.0 took 0.2 s.

**Cause.** [The budget](small-flows-pass-control-budget.md) holds only chatty coflows, but all spend it, and what was left was one flow for each 100 kB.

**Fix.** While others spend far beyond the budget, it is one for each 16 kB. That pace at all times broke up the batches of messages, and slowed a chatty coflow that was alone. The stage then took 2.3 s, and short stages of a lower priority still passed it.
Now that [they keep to the budget too](stages-of-500-tiny-flows-pass-control-budget.md), it goes to the higher priority first: the stage takes 1.0 s, and none passes it.

**Cost.** That second is what 3,000 flows take of the budget. 0.3.0 had none.

**Test.** The script `small_stages_starve_urgent_tiny_flows.py`, `short_stages_that_use_up_the_budget_do_not_starve_a_chatty_one` and `the_budget_goes_to_the_higher_priority_and_holds_up_no_stage_of_few_flows`.
