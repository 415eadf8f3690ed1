# What the fixes of 0.4.0 cost

Each figure is from three runs of 0.3.0 and three of the fixed code, in turn, on an idle virtual machine of 32 AMD EPYC cores. The runs are in order.

## Calls

Six hosts on loopback, 1,000 flows of 10 kB, and one call at a time from Python, at bff253b. Milliseconds a call:

| Call | 0.3.0 | Fixed |
|---|---|---|
| A flow's first read before the verdict | 0.93, 0.82, 0.66 | 2.16, 2.39, 2.44 |
| Its second | 0.83, 0.75, 0.59 | 0.70, 1.01, 0.57 |
| The status of a complete coflow | 0.51, 0.46, 0.40 | 0.80, 1.15, 0.76 |

The first pays for [a synced write](bugs/read-flow-comes-back-changed.md), and the last for [a round to the keepers](bugs/woken-steward-undoes-release.md).

## Stages

`tagflow versus fast --systems tagflow --seeds 511`, at 7f611fe. The first run of each had its cores taken away for a while, 0.3.0's far more.

| | 0.3.0 | Fixed |
|---|---|---|
| Mean, ms | 410.9, 34.2, 34.3 | 67.3, 33.7, 34.4 |
| p99, ms | 5,191, 431, 363 | 1,081, 364, 384 |

`tagflow bench --only memory,durable,small-flows,small-stage --mtu 9000 --runs 1 --scale 0.5`, at 0d2b69c:

| | 0.3.0 | Fixed |
|---|---|---|
| Into memory, Gbps | 16.6, 45.4, 46.6 | 45.0, 45.2, 45.1 |
| To the disk, Gbps | 23.6, 21.8, 22.8 | 20.5, 21.6, 23.9 |
| One read from the disk, Gbps | 11.4, 12.6, 13.6 | 9.4, 12.2, 11.9 |
| Small flows a second | 35,960, 33,704, 35,373 | 30,817, 37,218, 36,343 |
| Their peak memory, MiB | 168, 161, 164 | 173, 172, 170 |
| A small stage, p50 in ms | 4.39, 4.37, 3.79 | 4.71, 3.91, 3.99 |
| Its p99 | 8.04, 6.22, 6.10 | 9.13, 6.83, 7.24 |

Only the memory lies wholly outside 0.3.0's range. One read and the small stage's p99 were worse in each pair.

`tagflow bench --only small-stage --mtu 9000 --runs 1`, and the same for `many-flows`, whose links had 8 Gbps, at 00a25ca. The fixed code's third run had its cores taken away the most.

| | 0.3.0 | Fixed |
|---|---|---|
| A small stage, p50 in ms | 4.13, 4.09, 3.98 | 4.28, 4.22, 4.20 |
| Its p99 | 6.93, 7.21, 6.27 | 11.08, 6.39, 7.12 |
| Beside a giant, p50 | 15.0, 14.9, 13.9 | 14.4, 14.1, 15.5 |
| Its p99 | 24.6, 24.8, 26.0 | 27.0, 27.1, 27.5 |
| A list of 40,000 flows, s | 1.07, 1.05, 1.06 | 1.05, 1.06, 1.14 |
| The longest gap on a link beside it, ms | 1.5, 3, 1 | 1.5, 2, 3 |
| A shuffle of a million flows, s | 16.12, 16.18, 16.09 | 16.13, 16.16, 16.14 |
| The longest gap beside it, ms | 1.5, 3, 1.5 | 1.5, 3, 4 |
| That gap's own part, ms | 1.5, 2, 1.5 | 1.5, 2.06, 2 |
| The longest pass of control in the shuffle, ms | 179, 244, 169 | 205, 229, 178 |

The small stage's median is 3% worse, and its p99 beside a giant 9%. Both lie wholly outside 0.3.0's range.

`tagflow bench --only small-flows,small-stage --mtu 9000 --runs 1`, at 971851d, after the new rules for open sources and leases:

| | 0.3.0 | Fixed |
|---|---|---|
| A small stage, p50 in ms | 4.30, 4.38, 4.67 | 4.50, 4.67, 4.89 |
| Its p99 | 9.46, 7.90, 8.49 | 8.84, 8.85, 8.98 |
| Beside a giant, p50 | 14.8, 16.3, 15.4 | 13.9, 15.9, 16.8 |
| Its p99 | 26.4, 26.0, 28.4 | 25.8, 25.1, 29.2 |
| Small flows a second | 39,448, 36,522, 31,079 | 32,900, 30,592, 32,526 |
| Listed flows a second | 28,804, 27,490, 24,713 | 28,005, 25,419, 24,961 |

The small stage's median is 7% worse, and was worse in each pair. The median rate of small flows is 11% lower, within 0.3.0's range.

`tagflow versus fast --systems tagflow --seeds 511` and `tagflow bench --only durable,small-flows,small-stage --mtu 9000 --runs 1 --scale 0.5`, at 67e4cd11, where each new segment also writes a note.
The first run of each was far slower on `fast`. 0.3.0's had 5% of its cores taken away; we found no such cause for the other.

| | 0.3.0 | Fixed |
|---|---|---|
| `fast`, mean in ms | 389.7, 35.3, 36.6 | 60.8, 36.0, 37.9 |
| Its p99 | 5,784, 440, 456 | 752, 445, 464 |
| Its small stages | 15.3, 5.63, 5.99 | 7.13, 6.01, 6.97 |
| To the disk, Gbps | 24.0, 22.2, 23.4 | 24.5, 21.4, 22.1 |
| Small flows a second | 35,429, 35,695, 33,628 | 37,801, 35,186, 32,198 |
| Their admission, ms | 22.6, 18.5, 19.3 | 20.8, 24.6, 33.0 |
| A small stage, p50 in ms | 4.44, 3.95, 4.28 | 4.13, 4.51, 4.36 |
| Its p99 | 8.23, 6.55, 7.60 | 8.67, 8.29, 7.09 |

In the two calm pairs, `fast` is 2% and 4% slower, and its small stages 7% and 16%. The other ranges overlap.

## The real rack

At 00a25ca, on the file that 0.3.0 generated. All 300 stages completed in each run, and every byte was right.

    tagflow generate rack --seed 70 --stages 300 --seconds 30 > rack.jsonl
    tagflow replay rack.jsonl

| | 0.3.0 | Fixed |
|---|---|---|
| Mean, ms | 567.1, 569.9, 566.2 | 569.7, 570.5, 569.0 |
| p99, ms | 7,794, 7,834, 7,793 | 7,822, 7,806, 7,796 |
| p99 slowdown | 5.34, 5.42, 5.35 | 5.54, 5.86, 5.47 |
| Longest wait, ms | 306, 304, 257 | 309, 306, 258 |
| Control bytes on the worst link, % | 0.80, 0.72, 0.74 | 0.73, 0.84, 0.77 |
| The daemons' CPU, s | 152, 149, 149 | 165, 157, 160 |

The mean is within 0.5%, and the daemons take 7% more CPU.

The same at 88defcc, where stewards also write receipts:

| | 0.3.0 | Fixed |
|---|---|---|
| Mean, ms | 567, 568, 568 | 571, 570, 570 |
| p99, s | 7.80, 7.84, 7.81 | 7.85, 7.84, 7.85 |
| Control bytes on the worst link, % | 0.73, 0.77, 0.78 | 0.73, 0.79, 0.76 |
| The daemons' CPU, s | 151, 146, 145 | 164, 158, 169 |

The mean is still within 0.5%, and the daemons take 12% more CPU.

## Spark

`clients/spark/bench congested --seed 2 --rounds 1`, at f91f63b, on one machine with socket buffers of 4 MiB. Each release had its own plugin. A wrapper took `stock` out of the harness's
`SYSTEMS` and skipped its last run with no sorts, so there is no ratio to stock shuffle, and no result was compared with stock's. Every remote byte went by Tagflow. Means in seconds:

| | 0.3.0 | Fixed |
|---|---|---|
| Whole queries | 2.77, 2.71, 2.62 | 2.81, 2.73, 2.78 |
| Their stages under 10 MB | 0.165, 0.174, 0.181 | 0.194, 0.189, 0.208 |
| Their larger stages | 1.22, 1.24, 1.19 | 1.33, 1.31, 1.30 |
| All stages | 1.50, 1.70, 1.67 | 1.59, 1.60, 1.75 |
| All sorts | 13.9, 14.7, 14.3 | 13.5, 13.7, 14.7 |
| The largest sort | 39.2, 39.1, 38.6 | 36.7, 37.1, 39.0 |

By the medians, the queries' small stages take 11% longer and their larger ones 8%, both wholly outside 0.3.0's range. Whole queries take 3% longer, and were slower in each pair.
We did not look for the fix that causes it. Spark's other loads were not timed.

The same command with no wrapper, so beside stock shuffle and with the results compared, at 5f0aa3d9 and with socket buffers of 16 MiB:

| | 0.3.0 | Fixed |
|---|---|---|
| Whole queries | 2.78, 2.54, 2.63 | 2.75, 2.79, 2.71 |
| On stock shuffle | 4.21, 4.04, 3.80 | 3.92, 3.88, 3.82 |
| The gain | 1.51, 1.59, 1.44 | 1.43, 1.39, 1.41 |
| Their stages under 10 MB | 0.187, 0.166, 0.163 | 0.193, 0.206, 0.179 |
| Their larger stages | 1.39, 1.18, 1.33 | 1.29, 1.34, 1.25 |
| All sorts | 14.0, 12.4, 13.2 | 13.8, 13.5, 13.7 |
| The largest sort | 38.5, 36.6, 38.0 | 37.5, 37.2, 38.1 |

By the medians, whole queries take 4% longer, and their small stages 16%. The gain stays within the published 1.3 to 1.6.

## Small reads over TCP

One host on loopback with `api.listen`, at 00a25ca. Python reads the 1,000 flows of 10 kB of a complete coflow one at a time, in three passes. Milliseconds a read:

| Pass | 0.3.0 | Fixed |
|---|---|---|
| One `http.client` connection, opened again when the daemon closes it | 0.53, 0.53, 0.49 | 0.77, 0.74, 0.66 |
| The same again | 0.45, 0.52, 0.52 | 0.71, 0.73, 0.62 |
| The Python client, which connects for each call in both releases | 0.62, 0.65, 0.64 | 0.74, 0.72, 0.67 |

A caller that kept its connection takes 1.4 times as long, as each read now ends it. [An earlier test](bugs/lease-lapses-under-tcp-reader.md) found 2.4 times. A real network adds a round trip to that, which was not measured.

## Python's reads of many flows

Two hosts on loopback. `read_many` takes 20,000 flows of 1 kB, 15 times in each run. The medians were 67, 80 and 73 ms at 67e4cd11, and 73, 80 and 83 ms at 4e86eb8e,
where [a thread renews the lease](bugs/python-stream-loses-lease-at-restart.md). That is about 10%.

## The transport

Simulated means in ms, at d54ade5. Crowd in racks and `scripts/holds.py` ran just before 5021275. Runs in racks move by 5% with any change.

| Workload | 0.3.0 | Fixed |
|---|---|---|
| rack, seeds 201 to 203 | 485.7, 472.5, 479.1 | 487.2, 473.1, 478.7 |
| Seed 201 under `fifo-lm`, and `fair` | 828.6, 1,168 | 829.6, 1,168 |
| In racks of 12 at 4:1 | 2,231, 1,602, 1,507 | 2,314, 1,626, 1,438 |
| Seed 201 in those, under `fifo-lm` | 7,581 | 8,091 |
| crowd, seed 201 | 1,097 | 1,097 |
| In racks of 15 at 4:1 | 3,181 | 3,418 |
| hall in racks of 40 at 4:1, seeds 701 to 703 | 276, 262, 291 | 250, 274, 287 |

The two losses of 7% are each from one seed, and we did not find which rule causes them. These figures of `scripts/holds.py` moved, and the others stayed within 2%:

| Figure | 0.3.0 | Fixed | Bound |
|---|---|---|---|
| Control bytes at 100 Mbit/s in racks of 12, in %, on seeds 1 and 11 to 13 | 0.996, 0.95, 1.00, 1.00 | 1.01, 0.96, 1.04, 1.01 | 1 |
| Stale views in racks | 1.09 | 1.13 | 1.05 |
| Shallow queues at 25 Gbps, without racks and in them | 1.76, 1.31 | 1.83, 1.59 | 2 |
| The same at 1 Gbps in racks | 1.06 | 1.13 | 1.35 |
| The longest wait of 8 by 8 across a core, ms | 501 | 271 | 690 |

The later fixes of [a chatty stage](bugs/chatty-stage-starves-its-large-flow.md) and of [the budget's excuse](bugs/one-coflows-wait-excuses-others.md) ran beside 7186010. The reports of rack in racks on seeds 201 to 203,
of hall on 701 and 702, and of `scripts/holds.py` were the same in every figure, with its miss for stale views in racks. At 2f404a33, crowd in racks took 3,380 ms and hall on 703 took 278, where 0.3.0 took 3,180 and 286 on the same files.

Real runs at d54ade5, on a machine whose cores were often taken away, from the scripts in `tests/faults/starving`:

| | 0.3.0 | Fixed |
|---|---|---|
| Stages of 484 tiny flows in 12 s, at 1 Gbps | 435, 511, 312 | 297, 299, 300 |
| Their control bytes, % | 1.25, 1.47, 0.88 | 0.90, 0.90, 0.90 |
| The same stages at 10 Gbps | 377, 793, 265 | 472, 562, 653 |
| An urgent stage of 3,000 tiny flows beside others, at 200 Mbit/s, s | 0.2, 0.2, 0.2 | 1.2, 1.0, 1.2 |

## All six cases

[The manual](../docs/performance/tcp.md#what-060-costs) has the runs of 560c8e27. `hundred` paid most: its stages took 58% longer, and its gain over TCP went from 1.38 to 1.03. We did not look for the cause, and suspect the second read of each source.
`disk` gained nothing under either release, where an earlier harness had given 1.16. An earlier comparison, of 200035f5 on seed 1 and without link-time optimisation, gave this:

| Figure | 0.5.0 | 0.6.0 | Ratio of medians |
|---|---|---|---|
| `fast`, mean ms | 49.1, 49.6, 49.5 | 62.9, 51.6, 54.8 | 1.11 |
| `fast`, CPU s/GB | 2.79, 2.84, 2.84 | 3.30, 3.05, 3.17 | 1.12 |
| `blocks`, mean ms | 44.7, 43.2, 40.2 | 59.6, 55.8, 55.8 | 1.29 |
| `blocks`, CPU s/GB | 3.58, 3.58, 3.26 | 4.17, 3.95, 4.01 | 1.12 |

A warm-up pair of `fast` was far slower there (558 and 220 ms).

The fixes after 560c8e27 cost nothing that showed. It and 036ea718 ran in turn, on seed 11 and without link-time optimisation, with up to 2.9% of the time stolen. The warm-up pair of `fast` took 369 and 114 ms.

| Mean, ms | 560c8e27 | 036ea718 |
|---|---|---|
| `fast` | 53.5, 59.4, 47.4 | 65.6, 46.5, 47.2 |
| `blocks` | 61.7, 76.8, 74.7 | 62.2, 63.8, 58.9 |
