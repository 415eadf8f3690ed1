# A source never opened, after CPU had been short

**Found by** work on the transport, with a new script for [hosts that are short of CPU](chaos-replay-fails-when-short-of-cpu.md). 0.3.0 left no stint behind, so a fix since then had caused it.

**How it showed.** Long after the CPU was back, a stage was still `running` with `blocked_source`, and the threads that open sources were idle. With 14 spinners that happened in 6 runs of 13.

**Cause.** A stint takes its coflow's orders with it, and is left behind after 250 ms. If its thread had not run by then, the next stint found an empty backlog and forgot the coflow. Whatever the first then left unfinished was never looked at again, and had no timeout.
Our first guess was a source that the lines had paused and not resumed.

**Fix.** A coflow is forgotten only when none of its stints is under way. No stage stuck in 10 such runs, of which two were too starved to admit any.

**Test.** `a_stint_that_is_left_behind_before_it_obeys_loses_no_work` in `source/opener.rs`, and the script `hosts_short_of_cpu_are_not_blamed.py`, which showed it in 2 runs of 5.
