# Threads by job, and only as many awake as the work needs

**Kept: one worker that blocks on messages and timers, senders that take bursts from a queue, and receivers that share all the sockets.**
They replace the like workers of [workers.md](workers.md), which took turns a tick apart.

## The problem

With two hosts sending to one at 100 Gbps and no raised priority (`hundred`), stages took 8 to 18 times the ideal. We expected the latch or the store to be the cause.
These are single runs of 2 s of seed 1 on 32 Zen 3 cores, where the ideal takes 6.5 ms and cubic 29.

| The old workers | Mean, ms | Smallest quarter | Until the last stage ended, s |
|---|---|---|---|
| As they were | 50.3 | 14.1 | 3.12 |
| Twelve writers in the store for five | 52.4 | 17.5 | 3.12 |
| A device that keeps nothing | 48.6 | 12.7 | 3.11 |
| That, and half the threads | 44.4 | 9.7 | 3.10 |
| That device, bursts of 1 MB and six receivers | 34.9 | 13.8 | 2.18 |

The run's length did not depend on the store or on the count of threads. The busier sender took the latch once every 74 µs in each of the first four. An ordinary worker
went to the back of the line after each long turn, the line moved every 80 µs, and a turn sent one burst of 250 kB. **So a sender could not pass 25 Gbps.**
