# The credit rule

Sizes and times here are those of 0.1.0. [fast-links.md](fast-links.md) has what changed them.

## The problem

Receivers grant credit in rank order and senders spend it in rank order. A sender that is busy with a
better coflow sits on the credit of worse ones. If that credit counts against the receiver's window,
the downlink idles. If it does not, it can all be spent at once, and the queue overflows. A slotted
model had shown both on the Facebook trace: a window that adapts for each flow was near the ideal
with a queue 121 chunks deep, and capping the total at 20 cost 7%. A standard queue holds about 30.

## Options

All were built into the same transport, with switches, in commit 18662e4; f16104c removes the losers.
Figures are simulated: rack seed 1, `fifo-tiers`, single datagrams, the transport alone with no
admission. The ideal for this rank is 0.556 s. The queue holds 29 datagrams.

| Rule | Mean, s | p99 slowdown | Drops | Deepest queue |
|---|---|---|---|---|
| Paced grants, a window for each flow, no total cap, **endless queue**, credit never lapses | 0.711 | 20.8 | 0 | 316 |
| The same, total capped at 80 | 0.657 | 9.6 | 0 | 79 |
| The same, total capped at 20 | 0.883 | 30.5 | 0 | 19 |
| Capped at 80, real queue, credit lapses after 2,000 quanta | 0.851 | 39.7 | 3,309 | 29 |
| Capped at 80, real queue, lapses after 400 / 100 | 0.940 / 1.142 | 30.5 / 14.9 | 1,052 / 462 | 29 |
| Offers and a window of 16, no hand-back, lapses after 400 | 0.923 | 23.2 | 56 | 29 |
| Offers, a window of 16, hand-back | 0.614 | 6.3 | 0 | 16 |
| **The same, with grants paced** | **0.607** | **4.3** | 0 | 15 |

Without hand-back a receiver cannot tell stranded credit from lost credit, so any timeout is wrong: a
short one grants twice, and a long one stalls on every drop. Our per-flow rule is a cousin of the
slotted model's (it looks at the sender's backlog, not at the wait), and has no back-off on queue
depth, which a real receiver cannot see. So the first rows may be a little unkind to it.

With hand-back all credit can count against one small window. That bounds the queue by construction,
and also the socket buffer and the memory, with no delay measurement and no synchronised clocks.
It costs messages: 1.9 credit datagrams for each data datagram on rack, against 1.2. At 25 Gbps a
quantum is 14 datagrams and the cost is 0.2% of the link.

## Tuning

| Change from a window of 16, hand-back after 8 quanta | Mean, s | Grants returned | Credit datagrams a grant |
|---|---|---|---|
| None | 0.615 | 35% | 2.30 |
| Hand back after 5 / 12 / 20 | 0.615 / 0.614 / 0.625 | 50 / 25 / 15% | 2.69 / 2.04 / 1.78 |
| An unanswered offer counts 0.1 / 0.5 / 1 quantum, not 0.25 | 0.619 / 0.609 / 0.616 | 50 / 28 / 25% | 2.86 / 2.02 / 1.80 |
| Window of 8 / 12 / 24 (hand back after 5) | 0.671 / 0.623 / 0.617 | | |

The mean is flat over a wide range, so we took the settings with fewer messages. The window is the
one that matters: too small idles the link, and too large is a standing queue that every control
message and small stage waits in. Where a quantum takes milliseconds, 8 was better than 16 (p99
slowdown 3.7 against 6.9 on a small fleet in 8 MiB chunks). Hence 8 quanta plus 6 ms.

Coarse chunks hid one thing. At 25 Gbps with its real quantum, a round trip is several quanta long, and
crowd took 1.24 s where 1 MiB chunks had said 1.16. Of 14 changes tried there only the window mattered:
1.18 s at 20 quanta, and 1.17 at 24. The cap is 20, which leaves a third of a standard queue free.

On loss the window shrinks in proportion to the bytes lost. At 1% random loss, cutting 2, 4 and 8
bytes for each gave 0.635, 0.685 and 0.735 s. With 4:1 oversubscribed racks all gave 3.6 s, so we took 2.

## Wrong guesses

- *A window alone is enough, and saves the receiver a timer.* It is, for the mean. But the queue then
  stands at the window's size, and pacing within it cut the median from 134 to 121 ms.
- *A flow's window should shrink when its credit waited.* That signal is a whole backlog late, so the
  window swung, and a top-ranked flow leaked 10% of its link to the next. Looking at the backlog at
  the moment of sending fixed it.
- *Credit for one flow must always be spent in order.* A starved coflow's turn then queued behind
  the flow's ordinary credit. When that was handed back the turn kept its bad place, and could not be
  handed back itself. It showed as a wait of 4.9 s on crowd under `fifo-lm`, where the bound is 0.7 s.
  A turn now passes everything, at the price of a rare false loss.
- *Under the sharing policies an offer can be keyed like any waiting flow.* It has to count the credit
  that its coflow already holds, or it is offered, granted and handed back in a loop.

## What the constants trade, in 0.5.0

| Constant | Value | With more | With less |
|---|---|---|---|
| `HOLD` | 5 quanta | A receiver's window is stranded | More messages |
| `GROW_BELOW`, `SHRINK_FROM` | 1, 3 quanta | Credit piles up at the sender | A flow cannot fill the link |
