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

## Where the rest went

`tagflow sim --slow-link` gave 1.45 on six seeds, as the real runs did, in a second each. Stage by stage, the queues were the small part. Coflows from before the fault ended seconds sooner than in the ideal, and
small ones from after it took 5 s where 0.3 were due. Only new coflows counted at the real rate, so a running one passed all that were up to ten times lighter.

With the true rate told to the host, simulated, on the same seeds:

| Ranks | Stages on that host, over the ideal | The others |
|---|---|---|
| Ignore the rate | 1.32 | 3.7 |
| New coflows count at it, as before | 1.48 | 1.8 |
| The slow link alone serves by its own bytes left | 1.32 | 3.9 |
| The same, and nothing is overdue there | 1.20 | 3.4 |
| **All coflows count at it** | 1.18 | 1.5 |
| That, with the width in time too | 1.18 | 1.5 |
| That, and the slow link serves by its own bytes left | 1.20 | 1.6 |

We had expected the width and the link's own order to matter, and neither did. An order for the slow link alone fails because a coflow that waits for it falls overdue at its fast hosts.

With the rates learnt, as [one-controller.md](one-controller.md) describes, the simulator gives 1.19 and 1.18, and the stages that take the ideal under 30 ms take 38 ms in place of 67. Two changes to the simulator and other work on the rank came between.
Bursts that shrink with the uplink's rate made it worse, 1.33 against 1.26, because the gauge then read too high a rate. They would save a message about 2 ms, so we dropped them.

Real runs then gave 1.52, 1.37 and 1.39 on three seeds where the simulator gave 1.26. The downlink's gauge dips whenever its queue drains, and a mesh's bound, which only falls, kept the rank of the dip. Ranks now go by the
worst reading of the last 0.25 to 0.5 s (`b02c992`). That took those seeds to 1.24, 1.11 and 1.20, and the simulator to the figure that it has with the true rate. Six fresh seeds gave 1.15, 1.00, 1.24, 1.97, 1.20 and 1.19.

## What is left

- A coflow that is not a mesh keeps its worse rank when the link recovers, since the projection only rises.
- The seed of 1.97 gives 1.36 in the simulator, where small stages wait seconds for the slow uplink. We suspect a large coflow that has fallen overdue, and did not trace it.
- Turns take 3% of the configured rate, which is up to 30% of the real one. Turns of 1 kB gave 1.17 against 1.20.
- A message waits for a batch of each busy stripe in the host's own fair queue.
- The ideal has no round trips, headers or syncs.
