# One rank on links of different speeds

## The problem

Each host turned a coflow's bytes into time at its own link's rate. For 100 MB at 0 s and 50 MB at 3 s, hosts at 10 and 25 Gbps chose opposite
orders. And bytes on a slow host counted no more than others, although they take longer.

## Who knows the rates

| Option | Why not |
|---|---|
| A fixed unit, such as 25 Gbps | At 100 Mbit/s, the lateness would be 0.5 and the order first in, first out |
| Rates in the host list | Exact, but a second place to set `link.gbps`, and wrong until an operator does |
| The steward learns them from the members' answers, and sends a new rank | Another message to each member, and a coordinator for order |
| A coflow counts at its slowest member's rate | Wrong by the whole ratio for a gather from many hosts to a fast one. Kept only for estimates |
| **The admitting host's rate is the unit, and each host scales its own bytes** | Chosen |

Progress already merges by maximum, so coflows of unknown size needed nothing new. A declared size is in plain bytes, and is a first guess that every host shares. A
maximum can only raise a guess, and a slow host may submit for fast ones. So the field stays 0 until some host knows better, and the busiest host may correct it downward.

## The bound of a mesh

A mesh's rank is an upper bound that merges by minimum, and it rests on the declared bytes of hosts not yet heard, whose rates are unknown.
The first version (dd3e4b4, until ec6fd4c) kept that bound in plain bytes, and scaled it by the whole time over the whole bytes. We took that for close enough. It was worse than ignoring the speeds:
the factor stays when the slow host has finished its part, or has only a small one left.

Now bounds are in scaled bytes. Each report says what slowness they allow for, and a host that learns of a slower one stretches all that it holds. That
keeps them true upper bounds, in any order of reports.

Slow hosts have 0.4 of the rate. Mean in ms, on the seeds that we chose by: ten of rack at 250 Mbit/s and 30% load, and three of hall.

| Simulated | rack, 1 slow in 4 | rack, 1 in 16 | hall, 1 in 4 | hall, 1 in 16 |
|---|---|---|---|---|
| Each host's own rate, as before | 798 | 522 | 503 | 356 |
| One rank, in plain bytes | 799 | 522 | 502 | 356 |
| The bound scaled in proportion | 811 | 524 | 525 | 366 |
| **The bound in scaled bytes** | 797 | 512 | 501 | 354 |

| Fluid model | rack, 1 in 4 | rack, 1 in 16 |
|---|---|---|
| Plain bytes | 733 | 480 |
| Scaled in proportion | 740 | 482 |
| Exact time | 733 | 470 |
| Exact time, with the width in time too | 731 | 471 |
| Sincronia | 726 | 468 |

On fresh seeds the four figures went from 810, 543, 533 and 369 to 807, 538, 536 and 367.

**The gain is small, and we had expected more.** With a lateness of 128, age seldom decides, so the old disagreement was rare. And where one host in four is slow, nearly every stage that matters has one, so all are
scaled alike. The fluid model says that there is no more to get: exact time is within 1% of Sincronia.

A link that has gone slow without saying so still counts at its configured rate.

## Two speeds of link, in 0.3.0

`scripts/figures.py speeds` prints this table.

**Simulated.** Some hosts have a link and a disk of 0.4 times the rate. Times are means in ms, and rack runs at 250 Mbit/s and 30% load. *Disagreement* is how
often two hosts order a pair of coflows differently, on the worst seed.

| Workload | Slow hosts | `fair` | `fifo-tiers` | Gain | Disagreement |
|---|---|---|---|---|---|
| rack | 1 in 16 | 1,704 | 532 | 3.2 | 1.8% |
| rack | 1 in 4 | 2,612 | 751 | 3.5 | 2.2% |
| hall | 1 in 16 | 706 | 314 | 2.3 | 1.0% |
| hall | 1 in 4 | 1,145 | 413 | 2.8 | 0.6% |
