# Control bytes on slow links

**Kept: shorter messages, a three-byte name on data, and a second set of margins for slow links.**

Two floors pulled against each other on the 100 Mbit/s rack. Control had to stay under 1% of the link, and the mean had
to be no worse than 0.1.0's, which spent 1.6%. At `ee1907f` control was 0.98% (1.39% at MTU 1500) and the mean 1.8% worse.
All figures here are simulated means over rack seeds 1 to 6, with the worst seed's control share. 0.1.0 gives 533.3 ms.

## Where the bytes went

Seed 4, in MB, of 12 GB moved:

| Grants | Offers | Data headers | `Queued` | Control plane | `Return` | `Saved` |
|---|---|---|---|---|---|---|
| 41 | 21 | 17 | 10 | 9 | 6 | 5 |

More than half of a message is its envelope, so no encoding could save much over a quarter. Two offers in three were
repeats for a flow that the receiver knew.

| Step | Commit | Control, % | At MTU 1500 | Mean, ms |
|---|---|---|---|---|
| Before | `ee1907f` | 0.98 | 1.39 | 542.9 |
| Brief grants and offers, no unchanged progress, two bytes less of envelope | `d71917c` | 0.79 | 1.10 | 542.7 |
| A tail in place of the handle on data | `1c38e27` | 0.77 | 0.93 | 541.1 |
| A shorter backlog at the disk ([ragged-stages.md](ragged-stages.md)) | `57a7699` | 0.76 | | 536.4 |
| Margins for slow links, and no double grants | `a5a6e90` | 0.86 | 0.89 | 532.0 |

Under `fifo-lm` (seeds 1, 2 and 4) the mean went from 1,105 to 1,047 ms, against 1,043. It wanted a window no smaller
than what a sender may hold. Its control share, 0.98%, has the least room left.

## The name on every datagram

Six bytes of handle are 0.41% of a 1,500-byte datagram. The handle is wide so that data meant for an earlier boot can
never be saved in another flow.

| Option | Why not |
|---|---|
| The handle on a burst's first datagram only | The rest are useless if that one is lost or late, so reordering becomes loss |
| A 32- or 40-bit handle | It gives up safety for 0.07 to 0.14% |
| Quanta of 2.6 ms | 0.97%, and 2.5% on the mean |
| **Three bytes of it, with the rest shifting the offset** | |

Most of an offset's 48 bits are zero. Shifted by a number that follows from the handle, they check it, as TCP's initial
sequence number does. With the new rule that only granted bytes are accepted, stale data fits with a chance of 2^-46 at
most, where it was 2^-48 for each flow. The datagram really is three bytes shorter, and only the tail counts as control,
since the position is no wider than the offset was.

A brief grant needs no such care. The sender labels bytes with the handle that it remembers for their own flow, so a grant
that finds the wrong flow only wastes credit.

## Windows that did not help

A stage of 2 ms takes 30 on the loaded rack, because each of its nine hops waits in some downlink's queue. But that queue
is also what keeps a busy link full. These tried to have both; their switches are in `d71917c`, and went in `a5a6e90`.

| Window, with offers from 3 quanta | Mean, ms | Median | Largest 1%, s |
|---|---|---|---|
| 8 quanta | 538.1 | 121 | 10.4 |
| 6, and up to 9 while the link is idle (`LEAN`) | 535.8 | 118 | 10.5 |
| 4, and up to 16 while it is idle | 553.0 | 114 | 11.2 |
| 5, not counting credit that later credit has passed (`PASS`) | 538.0 | 120 | 10.4 |
| One-datagram quanta, in grants that grow with demand (`MAXQ`); control 1.0 to 1.16% | 534 to 536 | 120 | 10.4 |

All lie on one line between the median and the largest stages. The best of them gained nothing once the disk's backlog was short.

## Fresh seeds found the rest

Six seeds were too few. At `67c700a`, `fifo-lm` passed 1% on 6 of seeds 61 to 90 (1.05% at worst). With MTU 1500 and four
batches, the hardest case, it did on half, and the default once in ten. Each cell is the mean in ms over seeds 1 to 7, then
the worst share in that hardest case.

| Change | `fifo-tiers` | `fifo-lm` |
|---|---|---|
| None | 522.5, 1.01 | 979, 1.15 |
| Offers from 2 quanta, not 2.5 | 525.7 | 978, 1.07 |
| From 1.5 | 532.4 | 983, 0.97 |
| Demand falls from 6 quanta, not 3 | 521.7 | 980, 1.18 |
| Hold 16 quanta, not 10 | 522.2, 0.99 | 1,009, 1.12 |
| Three 9 kB datagrams to a quantum | 531.9 | 975, 1.10 |
| 18 small datagrams to a quantum, not 16 | 522.5, 0.97 | |
| Window and hold 12 | | 970, 1.11 |
| The same, with offers from 1.75 | | 972, 1.01 |
| One set for all: window 12, hold 13, offers from 2, 18 datagrams | 529.8, 0.92 | 972, 0.97 |

We guessed that flows were parked too eagerly, but parking them later saved nothing. Early offers were the cost under `fifo-lm`,
while the default needs them: one set for both costs it 1.4%. So all policies got 18 datagrams and a hold of 12, and `fifo-lm`
its own window and offer margin. 5 to 30 of a run's 800,000 grants now lapse while they are held.

On seeds 91 to 120, which no one had run, the worst share was then 0.91%, and the means were 0.5% (default), 0.7% (`fifo-lm`)
and 4.2% (`fair`) below 0.1.0's.

## Wrong guesses

- *The coarser quantum costs the 2%.* With one datagram to a quantum the mean was still 541.5.
- *Lapsed credit costs time.* A longer timeout removed all 1,700 lapses of a run, and the mean did not move.
- *What suits 100 Mbit/s and 1 Gbps suits the rates between.* Quanta grew with the link up to 62 kB, and nobody had looked.
  The same stages at 200 and 400 Mbit/s were 6.5 and 11% slower than 0.1.0. With quanta held at 18 kB they are 1.5% quicker
  (`3507f3a`). At 1 Gbps the simulator still has 62 kB quanta 13% slower on these small flows, while real hosts, which pay
  for each call to the kernel, are quicker with them.

## Behind a rack's limit

Once a sender handed credit back at half a quantum of debt to its rack's link ([tenants.md](tenants.md)), a quarter of the grants came back at 100 Mbit/s. Each costs a grant, a return and an offer.
Simulated, in racks of 12 at MTU 1500 with open stages, on two seeds:

| Debt at which credit goes back, in quanta | Grants returned | Control, % |
|---|---|---|
| 0.5 | 83,000, 69,000 | 1.05, 1.02 |
| 1.2 | 50,000, 42,000 | 1.02, 0.99 |
| **2.9** | 21,000, 22,000 | 0.93, 0.97 |

That is the square of the factor by which a slow link's other margins widen, so from 1 Gbps up nothing changes. Rounds of twice the length saved 0.06 of a point for 8% of the mean, and rarer news saved nothing.

[Cubic's law in the core](beside-tcp.md) split low limits into small grants, and a fresh seed then took 1.10%. A slow link now keeps four whole quanta there. That seed takes 1.00%, and four others 0.79 to 0.99.
With no racks it takes 1.01%, where 0.2.0 takes 0.94: the control plane's own bytes have grown by 22% since.

Three more seeds of that dense workload were worse: 1.03, 1.13 and 1.20% with no racks, where 0.2.0 takes 0.97, 1.05 and 1.11. Quanta of 21 datagrams in place of 18 saved 0.04 of a point for 2.4% of the mean, so we left them.
Stages that are submitted whole take 0.91 to 1.04% there, so most of the excess is the control plane's work for open ones.

## What the constants trade, in 0.5.0

| Constant | Value | With more | With less |
|---|---|---|---|
| `PACE_SLACK` | 0.5% of the link | The link is not filled | A queue never drains |

## The rules in detail, in 0.5.0

### Offers

**Problem.** A sender with 10,000 flows can serve only a few. If it offered them all, receivers would grant credit that it cannot spend.

**Rule.** It offers a flow only when the credit that outranks it would last less than `OFFER_BELOW`, and what the flow itself lacks of a round trip.
An unanswered offer counts as three quarters of its first grant. Until then the flow is *parked* and costs the receiver nothing.

A busy receiver answers every offer with `Queued`, which would draw out all of a large shuffle, ahead of any lower coflow's offers. So beyond a coflow's first 256 flows on
a sender, only 256 to each receiver are parked or on offer. The others wait in *line*, in their [order within the coflow](../docs/protocol.md#order) and otherwise as they came, and one comes forward whenever one of those has sent its last byte,
has a source that hangs, or keeps being refused. Flows of a later batch keep none of an earlier one in line. Under `fair` only flows of under 16 kB wait in line.

All of a coflow's senders together begin with about 1,000 such flows to a receiver for each 100 Mbit/s, so that their first offers fit [its budget](../docs/protocol.md#tiny-flows). Where that is under 256 each, a line lets one more forward for each flow that goes.

### Tiny flows

**Problem.** A flow costs its messages however short it is, and so does an offer that is refused or only queued.

**Rule.** A grant books at least a sixteenth of a burst of the link. Ranks count a flow as no less, even in a bundle.

Offers and grants that bring little data wait until the host's control bytes are within 0.85% of each link. They then go in rank order, and other coflows have the link meanwhile.
That is about 1,500 tiny flows a second for each 100 Mbit/s, or four times as many in bundles. Links under 100 Mbit/s have the budget of that rate.

An *ask* is a flow's offer before it has had credit, or its last grant. A bundle's counts once, and once more for every four flows. Each coflow counts its asks on a link that have not been matched by 16 kB of data each:

| Unmatched asks | Its next offer or grant for a flow's first bytes |
|---|---|
| Up to 16 | Never waits |
| Up to 512 | Waits only if its flows have under 16 kB left on average, and such coflows have used up the link's 512 free asks. One comes back in the link's time for 100 kB |
| More | Waits. The coflow is *chatty* |

Those for later bytes never wait. However much others spend, one of those that wait may go in the link's time for 100 kB, or for 16 kB while others spend far beyond the budget.

The budget does not hold back the control plane's messages, or the first offers of many senders that are in different coflows or in an open one. [performance/scale.md](../docs/performance/scale.md#what-can-pass-1) has what can pass 1%.
