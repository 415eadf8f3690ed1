# Under `fair`, a skewed stage's large flow starved

**Found by** tests of the limits.

**How it showed.** A stage had 700 flows of 100 bytes and one of 10 MiB, and takes 1 s alone. Beside four clients with stages of tiny flows, the large flow had 1 MB after 30 s, on a link that was 2% used. 0.3.0 fails too.

**Cause.** By reading: past 512 unmatched asks, every grant of a coflow waits for [the budget](small-flows-pass-control-budget.md), even if only a long flow is left. Only data pays that debt, and under `fair` the tiny stages win nearly every opening.

**Fix.** Only an offer or a grant for a flow's first bytes pays the toll. The search first finds a coflow's best flow, and then asks the gate about that one, so the order within a coflow is as before.

These rules were weighed by reading, and not built:

| Rule | Why not |
|---|---|
| No toll while the flows have over 16 kB left on average | Refused offers of 20 kB flows would go free again, and so would any number of tiny flows beside one huge one |
| The same, if at most 16 flows are left | A stage with 17 large flows would starve as before |
| A second index of begun flows | It would let a long flow pass its own coflow's tiny ones, for two more steps in a tree at every grant. The stage needs those too |

**Cost.** A coflow that waits for the budget now costs each search a look at its best flow. [The simulated means](../cost-of-the-fixes.md#the-transport) are beside the others.

**A lead.** Under `fifo-tiers` in the Rust test, where smaller stages follow each other with no gap, the long flow ends but the stage's tiny flows get little more than their turns: 157 of 701 flows in 28 s.
They rank behind the others. The script with `--policy fifo-tiers` passed in 3.4 s before the fix.

**Test.** `tests/faults/starving/chatty_stage_starves_its_large_flow.py`, and `the_long_flow_of_a_chatty_stage_does_not_wait_for_the_budget` in `transport/tests/budget.rs`.
