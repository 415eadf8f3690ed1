# A receiver that took 2,000 tiny flows a second was reported slow

**Found by** the fixer of the transport. `control_budget_has_healthy_host_called_slow.py` failed 2 runs of 10 on a busy machine, before [the other fix](level-receivers-called-slow.md), and 3 of 10 after it.

**Cause.** The steward's log showed a receiver that ended about as many flows as the budget allows, but a little short of CPU, so that it never had to wait. [Only a wait](control-budget-has-healthy-host-called-slow.md) excused it, and by its bytes it was idle.

**Fix.** A host is idle only if it also ends few flows: under a quarter of its link, at the 16 kB for each that the budget goes by.
Counting those bytes in the best rate too would have raised the bar for a later, slower part of the stage.

**Cost.** A slow source that still ends over 195 flows a second for each 100 Mbit/s is not named.

**Test.** That script, and `a_receiver_that_ends_many_tiny_flows_is_not_idle` in `stragglers.rs`. The script then passed 20 runs of 20 on a machine as busy.
