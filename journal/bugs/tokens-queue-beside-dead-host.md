# Join tokens queue beside a dead host

**Found by** CI, on a slower machine than ours.

**How it showed.** In `churn_under_load`, new hosts served after 9.1 s at the median and 12.3 s at worst, where 10 s are allowed. On an idle machine they took 2.2 s, and 0.2 s with 0.5.0.

**Cause.** Our own fix for joins during a roll had each `token create` ask every host for its release. That round waits 2 s for a dead host, and only four run at once. So a host made at most two tokens a second, and the test asks for 1.7.

**Fix.** A round that finds no 0.5.0 serves the calls that wait, and those of the next minute.

**Cost.** In the first minute of going back, a new token may be of the kind that 0.5.0 cannot use.

**Wrong guess.** That the workers spin, and lose their cores by yielding. They do not.

**What it does not explain.** The test also fails if its 20 daemons get under half a core: 38 s at worst before this fix, and 20 s with 0.5.0.

**Test.** `tokens_queue_beside_dead_host.py`. Without the fix, 44 of its 100 calls timed out.
