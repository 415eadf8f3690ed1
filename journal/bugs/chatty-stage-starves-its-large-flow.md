# Under `fair`, a skewed stage's large flow starved

**Found by** the tester of the limits.

**How it showed.** A stage had 700 flows of 100 bytes and one of 10 MiB, and takes 1 s alone. Beside four clients with stages of tiny flows, the large flow had 1 MB after 30 s, on a link that was 2% used. 0.3.0 fails too.

**Cause.** By reading: past 512 unmatched asks, every grant of a coflow waits for [the budget](small-flows-pass-control-budget.md), even if only a long flow is left. Only data pays that debt, and under `fair` the tiny stages win nearly every opening.

**Open.** It is not fixed.

**Test.** `tests/faults/starving/chatty_stage_starves_its_large_flow.py`.
