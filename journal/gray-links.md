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

## What the constants trade, in 0.5.0

| Constant | Value | With more | With less |
|---|---|---|---|
| `STEP` | 1.25 | A late thread looks like a slow link | A slow link shows later |
| `SLOW` | 3 | Slow links count for too little in ranks | A busy link unsettles the order |

## The rules in detail, in 0.5.0

### Long paths and slow links

**Problem.** Data that takes longer than the window lasts has two causes. On a long path, or behind other traffic's queue, the window must grow. On a link that runs far below
`link.gbps`, the queue is the host's own, holds bytes in no order, and grows with the window.

**Rule.** Once all data has been that late for a round trip and the least timeout, the receiver **probes**: it grants nothing until its credit has drained, and times the next grant. That is the new round
trip. If it took under half of what data took before, the queue is the host's own. Probes are `TRIPS_PER_PROBE` round trips or least timeouts apart. With little credit out, data must be later in proportion.

A **gauge** reads a link's real rate from the bytes that it carries while others wait for it. Each reading moves it by at most `STEP`, and it is forgotten after an idle second.

| Gauge | Bytes wait while | What it limits, at the real rate |
|---|---|---|
| Uplink | The kernel says that more than is allowed has yet to leave the machine | What may wait there: the time of two windows, and at least a quarter of a window's bytes. Credit waits instead, in rank order |
| Downlink | Data comes later than the round trip, in the second after a probe found the queue to be the host's own | The window: its usual time, and that of one more `WINDOW` |
| The path whose data set off the last probe | The same | That sender's credit. Only others' data can show the downlink to be slow |

The machine may also have a queue for one receiver alone, as a `tc` class makes. So while the uplink is backed up, each receiver of a burst is pinged, up to eight times a second. If its answer comes after that to a question asked 125 ms later, or if two answers with no prompt one between are each passed by `LEAST_TIMEOUT`,
its queue is *apart* for 2 s or until it answers promptly, and what it was sent since its last answered ping may wait in the machine on top of the limit. Other receivers wait for up to two turns and that queue's delay, until this is found. A queue that lets pings pass its data is taken for the link's.

Neither limit is otherwise above that of a sound link. While a link takes `SLOW` times as long as it should, the host's bytes on it count at the real rate in the ranks of all coflows, those that are
running included. Ranks go by the worst reading of the last 0.25 to 0.5 s. A coflow that is not a mesh keeps that rank when the link recovers.

### Peers that lag

**Problem.** A peer that is slow, throttled or far away holds credit or offers for long. A few such would hold the whole window, or all of a sender's margin, while the link idles.

**Rule.** A queue before this host's link delays all peers in the order that they were asked. So a peer *lags* if it answers only after another has that was asked much later.
Where such peers hold all that others could have, a [turn](../docs/protocol.md#turns) shows it.

| | A sender | A receiver |
|---|---|---|
| Is passed by more than | The window's time, and up to `HOLD` that the credit waited there | `LEAST_TIMEOUT` |
| For | `LEAST_TIMEOUT` at once, or most of its bursts for half of `PATIENCE` | Once |
| It then has | A window of its own. Beyond one grant each, all such senders have 48 MiB. Under a loss limit they share one window | `OFFER_BELOW` of its own, and a share of another 64 unanswered offers |

That lasts until it has not been passed for a second. Flows that wait for a peer with no room, or for a rack's link, hide no others, however many they are.
