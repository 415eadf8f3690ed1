# Against the last release

The transport was rewritten for fast links, on the condition that nothing else got slower. The first check, of
`ee1907f`, found a small stage beside a giant twice as slow, and the rack's mean 1 to 3% worse. Both were mended.
What remains worse than 0.1.0 (`bbe36f4`) is memory, CPU into tmpfs, and the time that a slow link takes to pass on.

## The final check

0.1.0 against `c7f9269`, real, on a 32-core AMD EPYC virtual machine. The versions took turns three times, and each ran its own

    tagflow bench --only small-flows,small-stage --mtu 9000 --runs 2
    tagflow bench --only memory,duplex,incast,durable --mtu 9000 --runs 1 --scale 0.5
    tagflow replay rack.jsonl

Cells are the median and range.

| | 0.1.0 | New |
|---|---|---|
| Into memory, Gbps | 15.5 (15.3-18.3) | 38.6 (35.2-38.6) |
| Both ways, each | 12.4 (11.9-17.9) | 24.9 (19.3-26.6) |
| From 32 senders | 12.9 (12.8-18.4) | 33.1 (31.2-34.8) |
| To disk | 14.2 (13.9-16.8) | 17.1 (16.0-21.6) |
| Reading back | 12.4 (12.2-13.8) | 20.7 (18.9-20.8) |
| CPU-seconds a GB, to disk | 2.19 (1.77-2.21) | 1.97 (1.80-2.03) |
| The same, into memory | 2.61 (2.39-2.70) | **2.68** (2.68-2.83) |
| Small flows a second | 23,500 (21,100-26,000) | 30,900 (27,900-35,200) |
| The same, listed | 21,200 (19,900-26,000) | 27,900 (26,800-32,700) |
| Admitting them as a shuffle, ms | 24 (18-27) | 26 (13-62) |
| Their peak memory, MiB | 113 (113-121) | **211** (207-212) |
| 1 MiB stage, p50, ms | 5.0 (4.6-5.7) | 4.4 (4.1-4.6) |
| The same, p99 | 7.2 (6.2-7.9) | 6.7 (5.6-7.7) |
| Beside a giant, p50 | 18 (15-25) | 14 (12-17) |
| Beside a giant, p99 | 48 (34-68) | 33 (30-61) |
| A killed sender's link passes on, ms, at 100 Mbps (ten trials) | 43 (42-45) | **57** (55-58) |
| The same at 1 Gbps | 31 (28-32) | 31 (25-34) |

Small flows peaked at 134 MiB before `16e687a` kept frames for readers. The slow link waits longer because its timeout is
now 24 quanta.

A host that is the steward, a keeper and the receiver of 50,000 coflows came to pass the target of 256 MiB. In one run each on
8-core machines, it held 214 MiB under 0.1.0, 261 at `67c700a` and 262 at `a4cd56e`, and peaked about 8 higher. The
growth is in the heap, at 1 kB a coflow. No one thing caused it: a coflow has gained checksums of its flows, a stored
charge, the state of its room and a sharper rank. `a03a7ce` gives back about half, mostly by keeping a map's lone entry in
place, which helps only where a host has one flow of the coflow. On 32 cores, what is held fell from 265 to 237 MiB, and
the peak from 275 to 258. Simulated runs gave the same time for every stage before and after.

The rack, on seeds 54, 55 and 56, which were not tuned on. The last two rows took turns with each other, on another
machine of the same kind.

| | Mean, ms | Median | p99, s | Control, % |
|---|---|---|---|---|
| 0.1.0 | 549, 633, 570 | 114, 138, 129 | 7.72, 9.20, 6.90 | 1.54, 1.63, 1.49 |
| `c7f9269` | 547, 629, 572 | 108, 135, 127 | **7.83, 9.29, 7.08** | 0.72, 0.70, 0.70 |
| The first working version, `99c106d`, with `--check-at-end` | 549, 634, 571 | 117, 137, 131 | 7.71, 9.21, 6.94 | 1.51, 1.65, 1.46 |
| `a4cd56e` | 544, 624, 571 | 112, 132, 127 | **7.78, 9.29, 7.04** | 0.68, 0.75, 0.70 |

An earlier round, at `8d74ebf` on seeds 51 to 53, gave means of 455, 495 and 480 ms against 482, 501 and 489.
Neighbours took CPU from 0.1.0's first run there.

## The first check, real

0.1.0 against `ee1907f`. A 32-core AMD EPYC virtual machine. The versions took turns, three times each, and each ran its own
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

## The first check, simulated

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

## The rack, before that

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
has shorter giants and fewer stages, so compare it only with its own 0.1.0. The rest came from letting small
stages pass the backlog ([store-layout.md](store-layout.md#passing-the-backlog)).

`ee1907f` also uses fewer lanes. Before it, bulk rates were 46 Gbps one way, 27 each way at once and 44
from 32 senders, for about the same CPU a byte. Those were measured on another machine of the same kind.
