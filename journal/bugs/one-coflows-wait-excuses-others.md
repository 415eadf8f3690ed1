# One coflow's wait for the budget excused a slow source in another

**Found by** reading [the fix before](slow-source-of-small-flows-is-never-trouble.md), and then shown in simulated time. It was not tried on real daemons.

**How it showed.** A coflow whose tiny flows were ready only every 20 ms said that it waited for the budget, as long as another on its host did. The steward names no such host as slow.

**Cause.** The time of the last wait was kept for each link, and counted for every coflow with a toll.

**Fix.** Each coflow counts its own waits, and says so while they take over a quarter of the time. One wait would not do: beside a coflow that spends the budget, every ask waits for a moment.

**Test.** `a_slow_source_is_not_excused_by_the_waits_of_another_coflow` in `transport/tests/budget.rs`.
