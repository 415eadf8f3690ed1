# A link that silently goes slow

**Kept: ask the kernel what has yet to leave the machine, and keep the rest as credit.** `e257fff` and `1396434`. The gate that learnt the rate
from late bursts is `gate/narrow.rs` in `752a9ba`, and went in `e257fff`.

## The problem

With one host's link at a tenth of its rate for 8 s, its stages took 2.0 to 3.3 times the ideal. The sender paced at the configured rate, so its hand was always empty and every
flow asked for more. Up to 74 MB then stood in its own machine's queue, in no order. The delay raised the receivers' windows, or let credit lapse.

## Options

Real runs of `gray-link`, on 8 virtual cores. Each cell is one run: the mean of the stages on that host, over the ideal.

| Step | Seed 1 | Seed 2 |
|---|---|---|
| 0.2.0 | 2.3 | |
| A gate that learns the rate from late bursts | 2.1 to 2.9 | 2.7 to 3.4 |
| At most 8 quanta in the machine, and a timeout for each path | 1.67 | 1.72 |
| At most 4 | 1.51 | 1.38 |
| At most 12 ms at the measured rate | 1.54 | 1.37 |
| **And the host's bytes count at that rate in new coflows' ranks** | 1.32 | 1.43 |

The last step also took the smallest quarter of the stages from 158 and 119 ms to 69 and 65. On a third seed it took the ratio from 1.88 to 1.48.
Five fresh seeds then gave 1.38, 1.49, 1.49, 1.42 and 1.46, with under 0.5% of the bytes sent again. The second had a fifth of its CPU time stolen. We had wanted 1.4.

**The gate failed for want of a clean signal.** Receivers reported bursts that were far too late. The sender took their rate for its link's, paused until the queue had drained, and then kept to that
rate. But lapsed credit gives no sample, and only some receivers report, so it found 1 to 5% of the link where the truth was 10. Grants waited in the same jam, so the downlink was blamed too. And when the machine's cores were
taken away, five healthy hosts throttled themselves. Delay cannot tell a late thread from a queue. The kernel's count can, and TCP uses the same one.

**Why not always 2 quanta?** In a plain queue that TCP keeps full, a sender's share is its part of the queue. A limit in time keeps the share while that queue is shorter than the limit. Beside a greedy
flow on the uplink, with queues of 1, 5 and 20 ms, a transfer got 81, 75 and 71% of the link.

The count is one call for each of 16 sockets, and is asked for only when enough has been sent to pass the limit. On a sound link that is once in 8 quanta.

## What is left

- A slow downlink is learnt only from loss. Its queue stays full, so each hop of a small stage waits 30 ms there. If that queue never dropped, the window would still grow with it.
- A coflow keeps the rate at which it was opened, both when the fault starts and when it ends.
- The rank still weighs a coflow's width, though only one of its links then matters.
- On these machines, stages that avoid the gray host already take 1.2 to 1.8 times the ideal.
