# Overdue coflows

## The problem

A stage that takes 2 s alone shared a downlink with two clients that each always had a stage of a tenth its size
under way. Under `fair` it took 7 s. Under the default it was still running after 90 s: a newcomer stops passing it only
when it is 128 × 1.8 s old, and turns give it 32 kB a second. "Age wins in the end" was true and useless.

## Options

In the fluid model, with the rank as it ships. Each cell is the mean over the unchanged rank's, then the worst stage's time over its
time under fair sharing. *Mini* is fleet's stages on 800 hosts, at the same load.

| | rack, worst of six seeds | trace | mini |
|---|---|---|---|
| Unchanged | 1, 1.7 | 1, 1.0 | 1, 1.0 |
| A lateness of 8 in place of 128 | 1.025, 35 | 1.013, 1.0 | 1.003, 1.5 |
| Overdue at 1 × its size, then in ticket order (two seeds) | 1.21, 27 | 1.032, 21 | 1.10, 26 |
| Overdue at 2, then in ticket order | 1.003, 1.7 | 1.000, 1.0 | 1.001, 1.0 |
| Overdue at 1, then by rank | 1.13, 2.1 | 1.016, 1.3 | |
| Overdue at 1.5, then by rank | 1.05, 1.7 | 1.000, 1.0 | |
| The same, with shares for each flow and not each coflow | 1.13, 12 | 1.000, 1.0 | |
| **Overdue at 2, then by rank** | 1.003, 1.7 | 1.000, 1.0 | |

**Less lateness** is one constant, would end the stage in about 20 s, and costs the mean under 3%. We expected to ship it. But it is blind
to load. On a busy link every large stage ages, although fair sharing would have been no quicker for it, and then small
ones wait for all of it: one took 35 times as long as under fair sharing. It moves the starvation, and does not bound it.

**A guaranteed share** for the oldest, as in Homa, needs 9% of the link to end that stage in 24 s, all the time. Not built.

**Counting fair sharing's progress** adapts by itself. This is the idea of the Fair Sojourn Protocol,
used only as a deadline. A link keeps one number, the bytes that each of its coflows would have had, and a sorted
set of the values at which each falls due. That is one division and one comparison for each burst.

What happens next matters as much. In ticket order an overdue giant blocks everything until it ends. By rank, a small stage
behind it falls overdue in turn, after twice its own fair time, and passes it. So the same rule bounds both.

## In the protocol

Simulated, rack seeds 1 to 6, over the mean with no such rule:

| Factor | Mean | Stages over twice their fair time, of 2,400 |
|---|---|---|
| None | 1 | 1 |
| 1 | 1.081 | 51 |
| 1.5 | 1.000 | 1 |
| **2** | 0.999 | 1 |
| 3 | 1.000 | 2 |

1.5 is free here and was not in the fluid model, so we kept a margin from the cliff. Real daemons end the stage above in 15 s.

A link could promote the coflow by itself, but then hosts would disagree on the order, so the news travels as one bit. There
was no spare bit: the marks' count and halvings now share 11 bits in place of 12.

A plain bit has a trap. A coflow of unknown size starts as 1 ms, is overdue after any wait, and would then keep the privilege
when it proves to be a giant. Understating a size would do the same on purpose. So the bit belongs to the size at which it was earned, and lapses when that grows.

## A shared core

Once rack-mates kept the order on their link to the core, the same starvation came back there. With the small stages on other hosts, the large one's own links were idle and counted nothing:
it took 41 s on real daemons, against 5 under `fair`. Now each host that the rack's limit holds back credits the coflow, in each round, with what the rack moved over the coflows
that want the link and over that coflow's hosts, less what it had. It takes 14 to 18 s. Reports name only four coflows for each host, so we feared that crowded racks would count too few and promote too soon. On
hall in racks of 40 at 4:1 the mean was the same on three seeds, and 0.3% higher on three others.

## What is left

The goal is that no stage takes over twice its time under fair sharing. [A few do](../docs/performance/order.md#the-worst-stage), of two kinds:

- **Stages of a few milliseconds.** They are first in the order, and wait in the network's queues at each of seven hops. So they do under `fair`, by other luck: the worst took 5 ms there, having met no queue.
- **Wide stages of 100 to 250 ms** that fair sharing hardly slows, since it serves flows and they have forty on each link. Their width ranks them behind narrow stages of up to four times their length.

On rack, seeds 1 to 12, of 4,800 stages:

| | Mean, ms | Over twice | Over 1.5 times | Worst |
|---|---|---|---|---|
| **As it is** | 557 | 6 | 23 | 3.1 |
| Overdue at 1.5 | 557 | 10 | 31 | 3.7 |
| At 1.25 | 559 | 14 | 38 | 5.6 |
| At 2, less what it has left | 558 | 14 | 35 | 6.4 |
| Shares by the root of a coflow's flows | 557 | 6 | 24 | 2.5 |
| Shares by flows | 558 | 12 | 32 | 10.6 |
| The same, overdue at 3 | 556 | 6 | 25 | 2.8 |
| Two more quanta of first demand for all | 555 | 6 | 23 | 2.5 |
| Width ^ 0.25 in place of 0.4 | 556 | 1 | 12 | 2.4 |
| Width ^ 0.1 | 557 | 2 | 17 | 2.3 |

We expected an earlier deadline to help. It does the reverse: the new worst stages are those that wait behind an overdue one.

A lower exponent of the width does remove the second kind, and is free on rack and hall. But on seeds 13 to 30 the count over twice went from 5 to 6, all of the first kind, and the worst from 4.4 to 4.1.
And it costs crowd 2.4% (1.6% at 0.3), where the mean is furthest from Sincronia's. So it stays.

An urgent stage's [headroom](tenants.md#short-urgent-stages), given to every coflow of under 16 quanta, took the worst of seeds 19 to 30 from 6.0 to 3.2, the count over 1.5 from 43 to 32, and 0.3% off the mean. The count over
twice went from 2 to 3. It lets more bytes wait for a slow disk, and we did not measure that, so it is not in.

On fresh seeds, 301 to 312, four stages of 4,800 are over twice. The worst is of neither kind: in seed 303 a stage of 1.0 s alone took 5.6 s, against 1.35 under `fair`. It is a mesh of 40 by 30, so fair sharing gives it
thirty times what it gives a narrow stage, and equal shares do not.

### Counting both ways

So we let a coflow also fall overdue at *G* times its size in shares by flows. And since the victims of an earlier deadline are those behind an overdue coflow, we let a better-ranked one pass it again once it
had waited for *B* times its own size. Rack, seeds 301, 303, 305 and 307, or where starred 301 to 308:

| *G* | *B* | Mean | Over twice | Worst |
|---|---|---|---|---|
| **None** | | 1 | 1 | 4.2 |
| 2* | | 1.007 | 5 | 5.6 |
| 1.5* | | 1.07 | 48 | 8.6 |
| 1* | | 1.37 | 231 | 12.9 |
| 2 | 0.5 | 1.001 | 1 | 4.0 |
| 1.5 | 0.25 | 1.012 | 4 | 3.7 |
| 1.2 | 0.25 | 1.020 | 1 | 2.4 |
| 1 | 0.25 | 1.033 | 1 | 2.4 |
| 1, and width ^ 0.25 | 0.25 | 1.028 | 1 | 2.3 |
| 1 | 0.1 | 1.008 | 1 | 4.1 |
| 0.8 | 0.1 | 1.015 | 1 | 2.5 |

*B* does protect those behind, and the worst stage falls to 2.4 for 2% of the mean. But none reaches 2, and the gain is one stage in 1,600, paid for by all. By our arithmetic *B* at 0.25 would also leave the starved stage of the
first section a ninth of its link once overdue, which more than doubles its time. So the rule stays.

### On the core again

The stage behind a rack's link takes 17 s at 100 Mbit/s, where it took 21 before senders [handed credit back sooner](tenants.md#short-pieces). At 1 Gbps it still takes 15 to 23 s, over seven runs.
We traced only the quickest, and first took it for a cure: the stage was overdue after 13 s and done 2.4 s later, as on a host's link. Under `fair` it takes 5 s, since loss gives it more than a third.

A trace of the slow runs explains them. Both racks' links were full, and a flow waits at only one end at a time: unoffered at its sender, or ungranted at its receiver. Each end counted only the rounds in which it held the flow back, so
the two counts shared the wait, and the stage fell overdue up to twice as late. Now an end that has held a coflow back goes on counting while its host is all but idle.

| Counted after a wait | The stage, at 1 Gbps | Simulated racks |
|---|---|---|
| Not at all | 20.4, 21.1, 25.8 s | |
| Until the coflow has an eighth of its host's link | 13.3, 14.0, 14.4 s | Two tests fail: a pinned mean rises 6%, and 50 equal stages take too long |
| **Until its host moves that much** | [Figures](../docs/performance/order.md#beside-a-saturating-load) | They pass |

A host that moves other coflows already credits this one with a share of them, so the second rule counted twice.

## What the rule costs now

Simulated means in seconds, at `c040968` and `8e0a339`, which differ only in racks.

| | With the rule | Without | 0.2.0 |
|---|---|---|---|
| rack, seeds 201 to 206 | 0.5250 | 0.5246 | 0.5215 |
| trace | 22.37 | 22.37 | 21.83 |
| fleet, seed 301, 1,000 stages in 60 s | 3.32 | 3.32 | 3.25 |

So the rule is free, and the 2.5% and 2.2% since 0.2.0 have another cause. The trace took 21.78 at `07d221d` and 22.36 at `64ed87a`, and `fair` rose from 58.4 to 61.2, so it is in the transport and not in the order. The trace's runs lapse
nearly 30,000 grants with no queue dropping any. We did not find the commit. All 300 s of fleet were not run again.

## Beside other traffic

`beside` on seed 7 took 189, 187, 216 and 244 ms at `8938774`, on 16 cores, with like losses in each run. In the slowest, every stage into one host waited for up to 1.3 s, and they all ended as a giant did. That looks like an overdue
giant, though nothing logged it. A log in later runs showed that a host's measured slowness changes over 100 times in such a run, and reads 3 to 13 on a downlink that TCP shares. A coflow falls due at its size over that slowness, against a
share that was counted earlier at the full rate.

So we counted each share times the slowness as it accrued, and left the due point alone. That was no better: 211 and 202 ms, against 190 and 193 without it. The slowness is a recent peak, so it then counts too much. It was not kept. The two logged runs
without it were not slow ones, so the cause is not proved. Next would be a gauge that does not take a share of a link for its rate.

## What the constants trade, in 0.5.0

| Constant | Value | With more | With less |
|---|---|---|---|
| `OVERDUE_FACTOR` | 2 | A large stage can be held up for longer | The mean rises |
