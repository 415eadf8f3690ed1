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

Only the memory lies wholly outside 0.3.0's range. One read and the small stage's p99 were worse in each pair. Spark's benchmark and the real rack have not been timed.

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

Real runs at d54ade5, on a machine whose cores were often taken away, from the scripts in `tests/faults/starving`:

| | 0.3.0 | Fixed |
|---|---|---|
| Stages of 484 tiny flows in 12 s, at 1 Gbps | 435, 511, 312 | 297, 299, 300 |
| Their control bytes, % | 1.25, 1.47, 0.88 | 0.90, 0.90, 0.90 |
| The same stages at 10 Gbps | 377, 793, 265 | 472, 562, 653 |
| An urgent stage of 3,000 tiny flows beside others, at 200 Mbit/s, s | 0.2, 0.2, 0.2 | 1.2, 1.0, 1.2 |
