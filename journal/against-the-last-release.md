# Against the last release

The transport was rewritten for fast links, on the condition that nothing else got slower. This is the
check: 0.1.0 (`bbe36f4`) against `ee1907f`. The condition holds for most figures, but not for a small
stage beside a giant on a link faster than the disk, and the rack's mean lost 1 to 3%.

## Real

A 32-core AMD EPYC virtual machine. The versions took turns, three times each, and each ran its own
`tagflow bench` at MTU 9000. Cells are the median and range. The disk's own rate drifted from 34 to
19 Gbps over the runs.

| | 0.1.0 | New |
|---|---|---|
| Into memory, Gbps | 18.4 (18.1-23.5) | 37.0 (35.5-37.2) |
| Both ways, each | 17.0 (16.3-17.9) | 21.5 (19.0-25.7) |
| From 32 senders | 15.6 (13.4-16.5) | 36.3 (35.5-38.2) |
| To disk | 17.3 (14.6-18.5) | 16.5 (16.2-18.9) |
| Reading back | 13.7 (12.1-15.1) | 14.0 (13.7-16.9) |
| CPU-seconds a GB, to disk | 1.82 (1.80-2.04) | **2.06** (2.00-2.13) |
| The same, into memory | 2.35 (1.98-2.44) | **2.97** (2.86-3.06) |
| Small flows a second | 27,400 (25,800-29,100) | 32,400 (24,800-33,000) |
| The same, listed | 24,000 (20,400-24,900) | 22,300 (21,200-27,300) |
| Admitting them as a shuffle, ms | 19 (18-20) | **29** (26-35) |
| Peak memory, MiB | 101 (94-101) | **137** (136-140) |
| 1 MiB stage, p50, ms | 4.5 (4.1-4.8) | 4.7 (4.4-6.5) |
| The same, p99 | 6.6 (6.4-10.5) | 5.9 (5.5-12.0) |
| Beside a giant, p50 | 14 (13-19) | **30** (28-32) |
| Beside a giant, p99 | 34 (25-37) | **51** (49-52) |
| Rack, seeds 4, 5 and 6: mean, ms | 480, 624, 480 | 489, 578, 484 |
| Its p99, s | 4.4, 15.6, 6.0 | 5.0, 13.8, 6.0 |
| Its control share, % | 1.65, 1.41, 1.65 | 0.99, 0.98, 0.96 |
| A dead sender's link passes on, ms, at 100 Mbps and 1 Gbps | 43, 29 | 44, 31 |

Neighbours took CPU from 0.1.0's run of seed 5; the simulator gives it 568 ms. The last row is ten trials
of each version, on different machines of that kind.

## Simulated

| | 0.1.0 | New |
|---|---|---|
| Mean of trace, fleet and crowd, s | 22.15, 4.58, 1.14 | 21.91, 4.58, 1.13 |
| Rack, seeds 1 to 6, ms | 617, 583, 485, 476, 568, 472 | **624, 593, 491, 484, 582, 484** |
| Rack under `fifo-lm`, s | 1.08 | **1.16** |
| Crowd with views 50 ms stale | 0.0% | +0.6% |
| Control on rack, seeds 4 to 6, % | 1.68, 1.59, 1.66 | 0.94, 0.94, 0.98 |
| Seed 4 under `fair`, and at MTU 1500 | 1.71, 6.20 | 1.02, 1.39 |
| Control with 50,000 IDs, worst case, % | 1.08 | 0.76 |
| Longest wait of 1,000 coflows, ms | 320 | 321 |
| What dead senders cost a link, ms | 21 | **39** |

## What the first round found

At `74fef54` the simulated rack's median stage was 11 to 18% slower, and control took 1.01 to 1.05% on
seeds 4 to 6. Over 3,000 grants lapsed in a run with no loss, and we guessed that they were the cause.
They were not: a longer timeout removed them all and moved neither the median nor the mean. The cause
was the window, which held 11 ms of a 100 Mbps link ahead of each new stage. Seed 6, at `57a4c33`:

| Window, quanta | Datagrams a quantum | Held at a sender, quanta | Mean, ms | Median | Control |
|---|---|---|---|---|---|
| 8 | 2 | 8 | 494 | 132 | 1.04% |
| 12 | 2 | 8 | 518 | 153 | 1.01% |
| 5 | 2 | 8 | 489 | 111 | 1.03% |
| 6 | 2 | 16 | 491 | 117 | 0.95% |
| 5 | 3 | 8 | 493 | 120 | 0.84% |
| 8 | 1 | 8 | 482 | 120 | 1.77% |

No setting won back 0.1.0's mean of 472 ms.

## Beside a giant

In 0.1.0 the receiver's threads were slower than the disk, so no backlog stood before it. Now the link
outruns the disk, and a small stage queues behind all the unsynced bytes that the window allows. Its p50
and p99 in ms, as medians of three runs at `57a4c33` (the first row at `74fef54`):

| Link | 0.1.0 | New | With fewer unsynced bytes |
|---|---|---|---|
| 50 Gbps | 16, 40 | 28, 46 | 21, 37 with two windows in place of three |
| 25 Gbps | 13, 24 | 15, 26 | 12, 17 with that, and 16 MiB in place of 32 |
| 10 Gbps | 8.2, 15 | 6.3, 11 | |

One frame for each sync, in place of four, made it worse: 18 ms at 25 Gbps.

We kept two windows and 24 MiB. Taking turns with 0.1.0 at 50 Gbps and `--scale 0.4`, that gives a p50 of
18.2 ms (16.9-20.6) against 14.7 (14.6-15.4), and a p99 of 30 (25-32) against 27 (26-30). The smaller scale
has shorter giants and fewer stages, so compare it only with its own 0.1.0. Bulk rates were not measured again.

`ee1907f` also uses fewer lanes. Before it, bulk rates were 46 Gbps one way, 27 each way at once and 44
from 32 senders, for about the same CPU a byte. Those were measured on another machine of the same kind.
