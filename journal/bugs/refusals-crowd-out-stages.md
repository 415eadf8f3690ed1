# Refusals took the CPU from admitted stages

**Found by** the measurements of overload.

**How it showed.** At ten times the peak, stages ended at 56 to 64% of it. At twenty times, none ended.

**Cause.** Each refusal woke two threads, whose caches were cold. It took about 0.2 ms of the API's thread alone, and no function stood out.

**Fix.** A connection that has had `overloaded` has its next three calls served by a thread that rests for 50 ms between rounds. A refusal then takes 0.06 to 0.09 ms there, and a client that repeats at once is slowed.
That thread first had ordinary priority. It then got no core beside real-time workers, and thousands of calls waited for seconds. It now shares the `api` thread's ration.

Six daemons shared one core of a machine with a load average of over 120, in release builds. The peak is the rate of a run just before at 700 a second, and varied from 156 to 249.

| Offered, in peaks | Ended before, of the peak | Ended after |
|---|---|---|
| 10 | 6, 119 and 137% | 66, 77, 89, 107, 113, 145, 153 and 155% |
| 20 | None | 94% |

So the machine's noise is larger than the margin. The CPU shows more: at about 2,400 a second, the API's threads took 48% of the core before, and 26 and 29% after.

**Cost.** One more thread. After a refusal, three calls on that connection may each take 0.1 s longer.

**What is left.** [The limit on jams](../overload-of-many-hosts.md#costs-and-limits) misses 80% more often. Two runs of eight missed 80%. A client that opens a connection for each call gains nothing.

**Tests.** `a_refused_connection_is_served_in_rounds_for_a_few_calls`, and `load/refusals_crowd_out_stages.py`, which still fails by chance.
