# Seats, and turns for the starved

## The problem

Two things need a bound: how many coflows share a link, and how long any of them waits. Figures are
simulated, on seed 1. The switches are in commit 18662e4, and f16104c removes them.

## Seats under `fifo-lm`

Baraat has no cap on how many heavy coflows share. With one, a coflow that turns heavy when the seats
are full drops from an equal share to nothing, behind the oldest giants.

| Seats | rack, s | crowd, s | trace, s |
|---|---|---|---|
| 4 | 1.815 | | |
| 16 | 1.072 | 5.34 | 38.66 |
| **64** | 1.072 | 3.50 | 38.66 |
| 256 | | 3.02 | |
| Ideal, no cap | 0.988 | 3.74 | 37.3 |
| Ideal fair sharing | 1.583 | 5.29 | 55.7 |

We began at 16, which is no better than fair sharing on crowd. Seats cost a scan whenever a coflow
starts, ends or turns heavy. 256 is better still on crowd, but its simulation took 40% longer, and 64
already matches the ideal.

Two rules pull against each other: heavy coflows never hold every seat, and turning heavy unseats no
one. They can both hold only if the second means "no one else": the coflow in the seat kept for light
ones gives it up when it turns heavy.

## Seats under `fifo-tiers`

There is no seat count. The best-ranked flow that can take credit gets it, and the window (8 to 20
quanta, each grant counting at least an eighth of one) bounds how many hold credit at once. A cap on
which coflows may be served at all would only idle a link whose best coflows are held up elsewhere.

## Turns

The first design kept one seat rotating with 3% of every link, all the time. We give a turn only to a
coflow that has gone unserved for a while, with 3% as the ceiling.

| A turn after | rack mean, s | crowd mean, s |
|---|---|---|
| 5 ms (in effect a seat that always rotates) | 0.616 | 2.39 |
| 50 ms | 0.613 | |
| **250 ms** | 0.614 | 1.16 |

On rack the mean hardly moves, since the bytes of a turn have to be sent some time. The crowd figure
for 5 ms is mostly the mistake described below, but its control share (0.63% against 0.19%) is not:
every turn is an offer, a grant and one datagram. 250 ms leaves room for two waits in a bound of 1 s.

Rotations at the two ends can stay out of phase for ever. We avoid phase altogether: a flow waits at
exactly one end, parked at its sender or on offer at its receiver, and that end watches it. A sender's
turn is an offer out of order, after which the receiver's watch has long since run out.

One mistake: a sender first spent the *whole* grant that answered such an offer out of order. A grant
is 14 turns long at 25 Gbps, so 1,000 starved coflows would have taken 16% of the link.

## What the constants trade, in 0.5.0

| Constant | Value | With more | With less |
|---|---|---|---|
| `PATIENCE` | 250 ms | The wait bound grows | Turns cost more messages |
| `TURN_PERCENT` | 3% | Starved coflows take more from the best | The wait bound grows |
| `HEAVY`, `SEATS` | 10 ms, 64 | Nearer to strict arrival order; more share a link | The reverse |
