# Under `fair`, a skewed stage's large flow starved

**Found by** the tester of the limits.

**How it showed.** A stage had 700 flows of 100 bytes and one of 10 MiB, and takes 1 s alone. Beside four clients with stages of tiny flows, the large flow had 1 MB after 30 s, on a link that was 2% used. 0.3.0 fails too.

**Cause.** By reading: past 512 unmatched asks, every grant of a coflow waits for [the budget](small-flows-pass-control-budget.md), even if only a long flow is left. Only data pays that debt, and under `fair` the tiny stages win nearly every opening.

**Open.** These rules were weighed by reading, and none was built:

| Rule | Why not |
|---|---|
| No toll while the flows have over 16 kB left on average | Refused offers of 20 kB flows would go free again, and so would any number of tiny flows beside one huge one |
| The same, if at most 16 flows are left | A stage with 17 large flows would starve as before |
| No toll on grants for a flow's length | The gate passes or holds a whole coflow before it picks a flow, so this needs another search of the queue. This is the one to try |

**Test.** `tests/faults/starving/chatty_stage_starves_its_large_flow.py`.
