# Speed beside 0.6.0

**Every case but `disk` is quicker than in 0.6.0 (`495d06da`), and nearly every target is missed.** All runs here are real, on quiet virtual machines of 32 EPYC cores. A star marks a run with over 3% of its time stolen.

## The targets

Figures are the median of the published runs below, and their range. Ratios are over 0.6.0's unless they say otherwise. Bold designs were kept. [targets-of-a-stage.md](targets-of-a-stage.md) has `blocks` and `volleys`.

| Case | Figure | Target | Measured cause of the miss | Designs tried |
|---|---|---|---|---|
| `own-disk` | Mean 0.87 (0.80 to 0.90). A gain of 3.1 (2.8 to 9.5) on TCP, and 0.36 of its p99 | 0.65: **missed.** 2.3 and 1: met here, though earlier machines gave gains of 1.3 to 2.3 | The device is no faster than the link, and spends a third of its time on syncs. With no flow bytes written at all the mean is 14 ms, and it is now 16 to 18 | [**Rank order and credit at the device; requests bounded by time; no waits for syncs.**](order-at-a-disk.md) Longer requests; more writers; overwrites; one flush. [**Zeros ahead of short writes**](short-writes.md) |
| `hundred` | Mean 0.88 (0.65* to 0.93). CPU 0.96 (0.83* to 0.97) | 0.65 and 0.75: **missed** | Two thirds of the CPU is the kernel's copies, tmpfs and the test bed, which is nearly all that TCP takes | [**One pass of the cipher.**](passes.md) Summing bursts as they are sent; other loads, batches and windows. [Bursts of 1 MB](long-bursts.md). **Writers leave their frames to the ledger's holder** |
| `busy-plain` | Mean 0.76 (0.68 to 0.80). CPU 0.84 (0.80 to 0.84). 0.83 (0.60 to 1.06) of TCP's p99 | 0.7 and 0.75: **missed.** The p99: met on two seeds | The daemons ran for 34 s and waited for cores for 77, so more credit only lengthens that queue | [Longer grants; more senders; other slices](passes.md#busy-cores). [**Long bursts.**](long-bursts.md) [Taking turns](taking-turns.md) |
| `fast` | Mean 0.95 (0.93 to 0.97). CPU 0.89 (0.87 to 0.89). 1.38 (1.24 to 1.40) of the ideal | 0.8, 0.75 and 1.15: **missed** | The ideal itself is 0.69 to 0.75 of 0.6.0's mean. Of the 8 to 12 ms above it, 5 are there in the smallest stages too. Saving CPU did not move the mean | [Long bursts, longer batches, a larger quantum](long-bursts.md): a tenth less CPU at best, and no time. [A TCP lane, a leader, slowed grants](fast-links.md) |
| `disk` | 5.3, 5.4, 2.4, 0.10 and 0.36 of the better TCP's mean | 1: **missed** on three seeds of five | The device's rate swings sevenfold, and the burst needs its best. Tagflow also gives it four times `cubic`'s requests and twice `pooled`'s flushes, or more | [Below](#disk): no spanning, zeros or long bursts; whole loads with no waits; longer requests |
| No other case loses 5% | `stolen`: 0.96 to 1.01 | Met there. The other cases, and a lone giant's rate to the disk, were not run again | | |

The lean reference was not run again. In [shortened runs](passes.md) an earlier build took 1.26 to 1.44 times its mean in `hundred` and 1.19 in `busy-plain`, for a target of 1.2.

## The published runs

The program is `6d4e4c19` with the change of `d45334c1`, built by `packaging/optimize`. 0.6.0 is built by `cargo build --release`, as it shipped. They ran in turn at full size, with every byte checked, after one discarded run.
Cells are the mean, the p99 and the smallest quarter's mean in ms, and CPU-s/GB. The last column is the row's worst stolen share, and its busiest second, in percent.

| Case | Seed | 0.6.0 | Now | `pooled` | `cubic` | Stolen, busy |
|---|---|---|---|---|---|---|
| `fast` | 9311 | 43.4, 383, 8.0, 2.88 | 40.4, 377, 6.5, 2.50 | 86.7, 969, 12.7, 2.19 | 93.6, 984, 13.0, 1.48 | 0.4, 77 |
| `fast` | 9312 | 46.7, 725, 8.0, 2.90 | 44.4, 707, 6.3, 2.58 | 89.9, 791, 13.2, 2.18 | 104.4, 857, 12.7, 1.47 | 2.0, 77 |
| `fast` | 9313 | 43.2, 628, 7.1, 2.81 | 42.1, 570, 6.2, 2.49 | 110.9*, 1061, 17.1, 2.29 | 117.0, 948, 19.2, 1.59 | 3.9, 75 |
| `own-disk` | 9311 | 20.3, 131, 8.4, 2.59 | 17.7, 120, 7.8, 2.22 | 55.2, 335, 29.8, 2.05 | 209.3, 2127, 160.5, 4.07 | 0.3, 28 |
| `own-disk` | 9312 | 18.1, 117, 7.4, 2.38 | 16.3, 114, 7.5, 2.00 | 154.6, 911, 156.1, 1.84 | 263.7, 1825, 252.8, 3.77 | 0.3, 27 |
| `own-disk` | 9313 | 21.0, 131, 8.9, 2.47 | 16.8, 130, 7.3, 2.05 | 46.5, 335, 29.6, 1.86 | 256.5*, 1225, 202.4, 5.61 | 9.0, 47 |
| `blocks` | 9311 | 50.9, 393, 21.6, 3.62 | 35.4, 376, 10.0, 2.66 | 75.4, 634, 37.2, 2.68 |  | 1.5, 74 |
| `blocks` | 9312 | 48.3, 485, 18.5, 3.35 | 35.0, 495, 9.2, 2.63 | 53.2, 522, 22.4, 2.52 |  | 0.4, 59 |
| `blocks` | 9313 | 51.1, 1104, 12.0, 3.12 | 43.7, 691, 7.8, 2.38 | 99.1, 1344, 36.3, 2.68 |  | 0.2, 53 |
| `busy-plain` | 9311 | 116.6, 1288, 24.7, 3.00 | 93.5, 732, 19.9, 2.53 | 119.3, 1230, 23.9, 1.69 | 129.4, 957, 18.1, 1.29 | 1.1, 100 |
| `busy-plain` | 9312 | 113.0, 1238, 22.8, 2.89 | 85.5, 1042, 18.0, 2.43 | 127.4, 979, 31.7, 1.58 | 142.8, 1027, 25.4, 1.28 | 0.9, 100 |
| `busy-plain` | 9313 | 117.2, 1380, 24.3, 2.81 | 79.6, 1012, 14.9, 2.24 | 139.3, 1224, 31.0, 1.55 | 145.8, 1187, 30.3, 1.32 | 0.5, 100 |
| `volleys` | 9312 | 13.9, 45, 5.9, 3.80 | 12.4, 39, 4.8, 3.36 | 17.0, 133, 2.5, 2.70 | 38.4, 321, 11.5, 2.64 | 0.5, 61 |
| `volleys` | 9313 | 17.3*, 41, 8.4, 4.31 | 13.2, 32, 5.4, 3.62 | 15.3, 101, 2.3, 2.69 | 23.3, 127, 6.6, 2.71 | 3.7, 67 |
| `hundred` | 9311 | 26.0, 305, 9.9, 2.52 | 22.8, 230, 7.8, 2.44 | 27.8, 307, 7.2, 1.71 | 51.0, 284, 34.2, 1.57 | 0.3, 78 |
| `hundred` | 9312 | 19.7, 194, 8.1, 2.43 | 18.3, 207, 6.6, 2.34 | 21.4, 287, 5.2, 1.61 | 36.4, 259, 22.2, 1.47 | 0.2, 67 |
| `hundred` | 9313 | 32.2*, 297, 11.7, 2.70 | 21.0, 265, 6.9, 2.25 | 30.2, 249, 6.2, 1.67 | 55.5, 364, 30.9, 1.61 | 3.2, 77 |
| `disk` | 9311 | 276.7, 3501, 109.4, 2.52 | 281.2, 3274, 75.5, 2.02 | 53.1, 1103, 18.1, 1.97 | 472.3, 4312, 362.2, 1.13 | 0.0, 11 |
| `disk` | 9312 | 176.4, 2319, 71.1, 2.29 | 232.2, 3258, 59.9, 1.84 | 43.3, 370, 15.5, 1.88 | 722.3, 5142, 526.5, 1.12 | 0.0, 12 |
| `disk` | 9313 | 646.0, 6150, 333.6, 2.90 | 286.7, 5442, 195.1, 1.92 | 119.9*, 1100, 76.5, 2.36 | 286.9, 2710, 230.0, 1.18 | 5.4, 17 |
| `disk` | 9314 | 466.3, 5753, 220.2, 2.61 | 396.8, 3294, 169.3, 2.38 | 4200.9, 9872, 3597.5, 1.78 | 4057.6, 11435, 3900.6, 1.31 | 1.8, 11 |
| `disk` | 9315 | 765.4, 6090, 341.9, 2.43 | 37.7, 381, 12.0, 2.05 | 103.8, 1076, 81.2, 1.95 | 346.7, 3347, 286.2, 1.14 | 0.0, 15 |
| `stolen` | 9311 | 57.4, 552, 13.3, 3.00 | 58.2, 543, 13.5, 2.76 | 90.3, 926, 18.8, 2.05 |  | 2.9, 86 |
| `stolen` | 9312 | 56.9, 769, 14.2, 2.87 | 54.6, 747, 10.6, 2.65 | 103.6, 847, 18.9, 2.13 |  | 1.2, 79 |

The ideal of `fast` is 32.7, 32.1 and 30.1 ms. The output of `volleys` on seed 9311 was lost behind `cubic`'s error messages, but for its own 110.7 ms.
So that seed ran again on another machine, with `2f75e014` built by `cargo build --release`. That build also ran in turn with the first version. Every byte was checked, and under 1% was stolen.

| Case | Seed | Now | The other |
|---|---|---|---|
| `volleys` | 9311 | 15.2, 41, 5.9, 3.67 | 0.6.0: 16.2, 45, 6.3, 3.91. `pooled`: 23.4, 200, 3.0, 2.74 |
| `fast` | 9311 | 41.1, 392, 6.7, 2.55 | `99c106d`: 507.0, 8690, 25.2, 2.75 |
| `fast` | 9312 | 42.1, 676, 6.1, 2.65 | `99c106d`: 491.1, 7576, 23.2, 2.67 |
| `fast` | 9313 | 39.6, 522, 6.0, 2.62 | `99c106d`: 449.8, 6310, 26.5, 2.68 |

## `disk`

One pair of runs had given 269 ms against 0.6.0's 132, so we suspected the newest changes to the write path. **We found no regression: the machine's disk decides these runs.** No bytes were read back in them.

| Mean ms, by seed | 9100 | 9101 | 9102 | 9103 | 9104 |
|---|---|---|---|---|---|
| 0.6.0 | 356 | 255 | 153 | 307 | 176 |
| `5b2a2320` | 293 | 143 | 69 | 393 | 524 |
| That, with no request that spans frames, no zeros in the journal, no primed segments and no long bursts | | 365 | 282 | 470 | 115 |
| That commit, with each load as one request and no waits for syncs | | 292 | 424 | 42 | 36 |
| `pooled` | | 1,062 | 1,725 | 878 | 442 |
| `cubic` | | 282 | 162 | 345 | |

We had [guessed](order-at-a-disk.md#where-the-devices-time-goes) that the host was slow to allocate fresh blocks. That was wrong, or not all of it. On a second machine, during a build, `dd` wrote 20 GiB at 242 to 1,518 MB/s for each GiB, and then overwrote them at 414 to 1,742.
The case needs 750 on average, and three times that in its burst. `own-disk` writes only 5 GB, and seldom meets a slow spell. A file system on a loop device over those written blocks was no steadier:

| Mean ms, with thin LTO | 9201 | 9202 | 9203 |
|---|---|---|---|
| 0.6.0 | 139 | 129 | 182 |
| `5b2a2320` | 225 | 241 | 43 |
| With no waits for syncs, and requests three times as long | 117 | 505 | 76 |
| `cubic` | 45 | 136 | 1,182 |
| `pooled` | 2,098 | | |

In these 13 pairs of runs the new build was quicker in seven, and the geometric mean of its ratio to 0.6.0 is 0.7. A change of under twofold cannot be seen on such a disk.
One difference is steady: it gives the device 36,000 to 41,000 requests where 0.6.0 gave 25,000 to 29,000, since it cuts them to let short writes pass.

The first of those machines also ran these, with plain release builds. They led to [the change that was kept](order-at-a-disk.md#writes-that-wait-for-no-sync).

| Mean ms | 0.6.0 | `5b2a2320` | No spanning | Whole loads, no waits | And loads of 16 MiB | `pooled` |
|---|---|---|---|---|---|---|
| `own-disk`, 9101 | 25.2 | 26.8 | 23.3 | 19.9 | 21.9 | |
| `own-disk`, 9102 | | | 31.9 | | 24.5 | |
| `stolen`, 9101 | 45.4 | 43.9 | | | | 81.4 |

## The first speed work

The shipped builds ran in turn on 32 virtual EPYC cores, at full size, with every byte checked. No seed was repeated. A star marks a run with over 3% of its time stolen, whose ratio means little.
The first two cases ran on 71cc1be7 with seeds 7301 and 7302, and the others on 8007c2ec with seeds from 7401. Time ran out for the missing seeds.

| Case | Mean, ms: 495d06da | Now | Over 495d06da's | Target | CPU over 495d06da's |
|---|---|---|---|---|---|
| `blocks` | 177.7*, 47.9 | 47.1, 37.9 | 0.27*, 0.79 | 0.6 | 0.70*, 0.86 |
| `own-disk` | 39.2, 22.8 | 16.9, 18.4 | 0.43, 0.81 | 0.65 | 0.73, 0.83 |
| `fast` | 43.0, 36.1, 127.7* | 40.3, 34.6, 34.1 | 0.94, 0.96, 0.27* | 0.8 | 0.86, 0.89, 0.59* |
| `busy-plain` | 101.2, 120.6, 89.1 | 80.0, 81.1, 61.8 | 0.79, 0.67, 0.69 | 0.7 | 0.91, 0.88, 0.84 |
| `volleys` | 12.8, 15.4 | 12.1, 13.4 | 0.95, 0.87 | 0.7 | 0.95, 0.90 |
| `hundred` | 21.7, 24.3 | 23.8, 18.9 | **1.09**, 0.78 | 0.65 | 0.94, 0.89 |

Pooled TCP took 166* and 67* ms on `blocks`, and 147 and 40 on `own-disk`. It did not run on the others, and `disk` and `stolen` did not run at all.
Earlier runs of `volleys` and `hundred` on 71cc1be7 had 15 to 26% stolen, and gave 1.03 and 0.99, and 0.58 and 0.74.
Later builds, before `5b2a2320`, had these means over 0.6.0's, whose single runs were not kept: `blocks` 0.55 to 0.71, `own-disk` 0.83, `fast` 0.93, `busy-plain` 0.70 to 0.80, `volleys` 0.85 to 0.88 and `hundred` 0.75, at 0.69 to 0.87 of the CPU. The published runs are worse in `blocks` and `hundred`.
