# Takeovers were neither paced nor slowed by their own failure

**Found by** tests of many coflows, and a tester of the limits.

**How it showed.** When a steward died or restarted, its keepers took over thousands of coflows in one instant. And stewards that each stalled while they dealt were replaced every two seconds without end.

**Cause.** Only the takeover of a decided coflow, by a keeper that had not restarted, waited for its turn among the host's chores. No keeper remembered earlier takeovers.

**Fix.** Every takeover that no call asks for is a chore, and so is the request of every member that has nothing to move. From the third takeover in a row, a keeper waits for 2, 4 and then 6 s of silence.

**The cost.** With 50,000 open coflows, the last one that nobody calls on gets its new steward after about 20 s, where it took 6. That is by arithmetic, for five keepers.

**What remains.** A member that restarts still asks for all of its shares at once.

**Tests.** `nor_are_its_undecided_coflows_taken_over_at_once`, `nor_are_the_coflows_of_a_steward_that_restarts` and `stewards_that_stall_in_turn_are_given_ever_more_time`, in Rust.
