# A stint that was left behind opened a source that had been closed

**Found by** reading, as a suspicion from [the last fix there](source-never-opens-after-cpu-was-short.md). A unit test showed it.

**Cause.** A stint took its coflow's orders when it began, and obeyed them when its thread ran. If it was left behind in between, a later stint could obey "forget" before it obeyed "open".

It gave no wrong answer: no token is used twice, and the engine drops the result of one that it has closed. But a late source that never came was looked for until the daemon stopped, at its tenant's expense.

**Fix.** A stint takes the orders only once it has the backlog's lock.

**Test.** `a_stint_that_is_left_behind_does_not_open_what_a_later_one_forgot` in `source/opener.rs`.
