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

## 0.5.0 against 0.4.0

Real runs on 32 virtual Zen 3 cores, with default settings and every byte checked. A cell is one run: the mean, the smallest quarter and the p99 in ms, CPU-seconds for each GB, and the share of the time that the hypervisor took.
Three seeds were planned, and time ran out in the second. 0.5.0 is `6066e1e3`.

| Case, seed | Gain | 0.5.0 | 0.4.0 | `pooled` | `cubic` | Ideal mean |
|---|---|---|---|---|---|---|
| `fast` 8401 | 0.93 | 62.9, 13.8, 785, 3.14, 12% | 495, 114, 5838, 4.15, 45% | 69.6, 13.6, 647, 2.29, 9% | 58.5, 8.5, 591, 1.45, 3% | 23.3 |
| `fast` 8402 | 1.97 | 42.4, 5.9, 553, 2.46, 1% | 58.3, 8.9, 814, 2.72, 4% | 83.7, 9.2, 780, 2.22, 0% | 89.2, 9.3, 912, 1.43, 0% | 33.1 |
| `blocks` 8401 | 1.09 | 69.6, 22.3, 614, 3.27, 7% | 3170, 2157, 11220, 8.79, 42% | 75.9, 32.7, 977, 2.63, 6% | | 25.0 |
| `blocks` 8402 | 1.76 | 34.9, 9.5, 506, 2.79, 0% | 344, 122, 2411, 5.17, 0% | 61.2, 38.6, 494, 2.63, 0% | | 22.5 |
| `volleys` 8401 | 1.01 | 15.5, 7.5, 42, 3.73, 5% | 207, 185, 921, 5.86, 21% | 15.7, 3.0, 142, 2.66, 4% | 44.4, 23.8, 344, 3.06, 6% | 6.4 |
| `hundred` 8401 | 1.01 | 23.4, 10.6, 197, 2.28, 3% | 150, 35.2, 3460, 4.06, 20% | 23.6, 6.6, 212, 1.63, 1% | 142, 122, 630, 1.65, 7% | 7.4 |
| `busy-plain` 8401 | 1.30 | 73.9, 20.9, 834, 2.52, 3% | 373, 67.9, 5988, 3.43, 21% | 96.2, 23.5, 854, 1.61, 3% | 186, 55.5, 1733, 1.49, 6% | 23.3 |
| `disk` 8401 | 0.95 | 25.5, 11.4, 200, 2.29, 0% | 27.8, 16.3, 187, 3.31, 1% | 24.1, 12.8, 159, 1.97, 0% | 28.9, 18.5, 166, 1.13, 0% | 5.8 |

No other case was to get over 5% worse. That is **not shown**. These are the mean and the p99 in ms, with 0.5.0 at `fb0e8485`, or at `4059e4c4` on seeds 8301 to 8303. `racks` and `gray-link` ran at once, on 16 cores each.

| Case, seed | 0.5.0 | 0.4.0 | Stolen |
|---|---|---|---|
| `beside` 8301 | 311, 5742 | 322, 4684 | 0%, 1% |
| `beside` 8302 | 279, 3908 | 229, 2542 | 5%, 0% |
| `beside` 8303 | 264, 2371 | 268, 2883 | 1%, 0% |
| `beside` 8351 | 556, 6065 | 2062, 19256 | 15%, 38% |
| `beside` 8352 | 277, 3058 | 256, 2453 | 1%, 0% |
| `stolen` 8351 | 2494, 16695 | 2794, 16771 | 57%, 63% |
| `racks` 8351 | 81.5, 1099 | 85.1, 1202 | 1%, 4% |
| `gray-link` 8351 | 569, 8719 | 595, 9136 | 1%, 4% |

Two more checks ran on a busy Xeon, with no bytes read back and no link-time optimisation for 0.5.0. `stolen`, cut to 3 s on seed 2, took 39.2, 38.5 and 40.7 ms against 37.3, 37.9 and 39.6, and its smallest quarter 16 to 20% longer.
`beside`, cut to four hosts at 2 Gbps, ran three times on each of four seeds. The medians were 131, 117, 126 and 129 ms, against 137, 134, 150 and 162, and the worst run took 280. The other traffic was slower beside 0.5.0 on every seed.
