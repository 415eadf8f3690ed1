# The speed of 0.8.0 against 2d06bebc

**No case's median gain over TCP fell by more than 5%, but `disk` was under 0.8 of TCP's speed in six runs of ten:** one of 0.8.0's five, at 0.55, and all five of 2d06bebc's.
Three other medians did lose over 5%: Tagflow's own mean in `disk`, the p99 ratio in `blocks`, and the small-stage ratio in `volleys`.

## Method

The builds are 2d06bebc and afc1dcf3, which is 0.8.0, both as shipped: `cargo build --release --locked`. They ran in turn, 2d06bebc first, on the same fresh seeds.
The machine had 32 virtual EPYC cores and 128 GiB, and ran nothing else, though its host had other tenants. The runs were real, over virtual links, and every byte was checked.

| Case | Work | Seeds |
|---|---|---|
| `fast` | 4 hosts at 25 Gbps. The only case with a raised priority | 30311 to 30313 |
| `blocks` | 7 hosts send wide stages of small blocks to 3, at 25 Gbps | 30311 to 30313 |
| `volleys` | 8 hosts at 10 Gbps, with 300 stages a second beside 10 giants | 30311 to 30313 |
| `disk` | 4 hosts at 25 Gbps save about 12 GB in 16 s on one shared virtual disk | 30311 to 30315 |

Each run times `cubic`, then `pooled`, then Tagflow; `blocks` leaves out `cubic`. So Tagflow always ran last, which [seemed to count against it on a shared disk](shared-disk.md).
Before and after each `disk` run, `dd` wrote 1,000 MiB to the device with `oflag=direct`. One first run of `fast` was discarded, for cold memory. No run failed, and none was repeated.

## Every run

Gain is the better TCP's mean stage time over Tagflow's, so higher is better. The p99, the small stages (the mean of the smallest quarter) and CPU are Tagflow's over that TCP's, so lower is better.
Stolen is the larger share of those two systems' runs, and a star marks over 3%. The ideal knows of no disk, so its ratio means little in `disk`.

| Case | Seed | Build | Gain | Tagflow, ms | Better TCP, ms | Over the ideal | p99 | Small | CPU | Stolen |
|---|---|---|---|---|---|---|---|---|---|---|
| `fast` | 30311 | 2d06bebc | 1.80 | 36.9 | 66.2 `pooled` | 1.35 | 0.67 | 0.68 | 1.21 | 1.4% |
| `fast` | 30311 | 0.8.0 | 3.47* | 38.7 | 134.1 `pooled` | 1.42 | 0.37 | 0.34 | 1.09 | 9.5% |
| `fast` | 30312 | 2d06bebc | 2.40 | 36.6 | 87.8 `cubic` | 1.33 | 0.38 | 0.53 | 1.67 | 0.8% |
| `fast` | 30312 | 0.8.0 | 2.23 | 35.8 | 79.9 `pooled` | 1.30 | 0.37 | 0.50 | 1.15 | 0.6% |
| `fast` | 30313 | 2d06bebc | 2.31 | 37.4 | 86.2 `cubic` | 1.28 | 0.51 | 0.53 | 1.59 | 0.3% |
| `fast` | 30313 | 0.8.0 | 2.34 | 37.5 | 87.9 `cubic` | 1.29 | 0.48 | 0.47 | 1.60 | 0.3% |
| `blocks` | 30311 | 2d06bebc | 1.60 | 35.1 | 56.0 `pooled` | 1.64 | 0.85 | 0.45 | 1.09 | 0.1% |
| `blocks` | 30311 | 0.8.0 | 1.57 | 35.9 | 56.2 `pooled` | 1.68 | 1.14 | 0.46 | 1.01 | 1.3% |
| `blocks` | 30312 | 2d06bebc | 1.45 | 30.4 | 44.0 `pooled` | 1.62 | 1.06 | 0.44 | 1.06 | 0.1% |
| `blocks` | 30312 | 0.8.0 | 1.41 | 31.9 | 45.0 `pooled` | 1.70 | 1.10 | 0.49 | 1.00 | 0.6% |
| `blocks` | 30313 | 2d06bebc | 1.53 | 32.0 | 49.1 `pooled` | 1.60 | 0.84 | 0.28 | 1.03 | 0.1% |
| `blocks` | 30313 | 0.8.0 | 1.53 | 33.4 | 51.1 `pooled` | 1.67 | 0.87 | 0.30 | 0.99 | 0.1% |
| `volleys` | 30311 | 2d06bebc | 1.59 | 13.6 | 21.5 `pooled` | 1.86 | 0.17 | 1.83 | 1.26 | 0.0% |
| `volleys` | 30311 | 0.8.0 | 1.51 | 14.1 | 21.4 `pooled` | 1.94 | 0.20 | 2.05 | 1.31 | 0.0% |
| `volleys` | 30312 | 2d06bebc | 1.80 | 13.1 | 23.5 `pooled` | 1.80 | 0.21 | 2.23 | 1.33 | 0.1% |
| `volleys` | 30312 | 0.8.0 | 1.73 | 13.5 | 23.3 `pooled` | 1.85 | 0.22 | 2.42 | 1.33 | 0.1% |
| `volleys` | 30313 | 2d06bebc | 1.51 | 12.5 | 18.9 `pooled` | 1.88 | 0.25 | 1.95 | 1.32 | 0.2% |
| `volleys` | 30313 | 0.8.0 | 1.53 | 12.4 | 19.0 `pooled` | 1.86 | 0.22 | 1.92 | 1.29 | 0.2% |
| `disk` | 30311 | 2d06bebc | **0.21** | 142.0 | 29.7 `pooled` | 24 | 9.32 | 4.61 | 1.15 | 0.0% |
| `disk` | 30311 | 0.8.0 | 12.58 | 29.5 | 371.1 `pooled` | 5.0 | 0.10 | 0.04 | 1.09 | 0.0% |
| `disk` | 30312 | 2d06bebc | **0.34** | 187.6 | 62.8 `cubic` | 31 | 4.28 | 1.91 | 1.93 | 0.0% |
| `disk` | 30312 | 0.8.0 | 0.86 | 208.7 | 178.4 `cubic` | 34 | 1.52 | 0.48 | 1.64 | 0.0% |
| `disk` | 30313 | 2d06bebc | **0.33** | 122.7 | 40.4 `cubic` | 19 | 2.74 | 2.25 | 2.01 | 0.0% |
| `disk` | 30313 | 0.8.0 | **0.55** | 64.5 | 35.4 `pooled` | 10 | 1.63 | 1.69 | 1.05 | 0.0% |
| `disk` | 30314 | 2d06bebc | **0.77** | 290.6 | 222.7 `cubic` | 46 | 1.51 | 0.55 | 1.83 | 0.0% |
| `disk` | 30314 | 0.8.0 | 1.75 | 517.3 | 905.2 `pooled` | 82 | 1.24 | 0.40 | 1.02 | 0.1% |
| `disk` | 30315 | 2d06bebc | **0.08** | 292.9 | 24.7 `pooled` | 54 | 13.33 | 14.24 | 1.13 | 0.0% |
| `disk` | 30315 | 0.8.0 | 1.27 | 295.9 | 375.3 `cubic` | 54 | 1.15 | 0.37 | 1.83 | 0.0% |

The starred run flatters Tagflow: 9.5% was stolen from `pooled`, 6.1% from `cubic` and 1.5% from Tagflow. In 2d06bebc's `volleys` on 30311, 4.7% was stolen from `cubic`, which was the worse TCP in all six runs of that case.

Both TCP systems and the device, in `disk`:

| Seed | Build | `cubic`, ms | `pooled`, ms | Tagflow, ms | The device before and after, GB/s |
|---|---|---|---|---|---|
| 30311 | 2d06bebc | 636 | 30 | 142 | 2.2, 2.1 |
| 30311 | 0.8.0 | 724 | 371 | 30 | 1.9, 1.3 |
| 30312 | 2d06bebc | 63 | 593 | 188 | 1.5, 1.2 |
| 30312 | 0.8.0 | 178 | 483 | 209 | 1.3, 1.7 |
| 30313 | 2d06bebc | 40 | 222 | 123 | 1.8, 1.6 |
| 30313 | 0.8.0 | 329 | 35 | 65 | 1.7, 1.2 |
| 30314 | 2d06bebc | 223 | 952 | 291 | 1.1, 1.6 |
| 30314 | 0.8.0 | 1,362 | 905 | 517 | 1.1, 1.0 |
| 30315 | 2d06bebc | 661 | 25 | 293 | 1.6, 1.2 |
| 30315 | 0.8.0 | 375 | 819 | 296 | 1.7, 1.2 |

## Medians

Each cell gives 2d06bebc, then 0.8.0. Bold marks a loss of over 5%.

| Case | Gain | Tagflow's mean, ms | p99 | Small | CPU |
|---|---|---|---|---|---|
| `fast` | 2.31, 2.34 (+1.6%) | 36.9, 37.5 (+1.6%) | 0.51, 0.37 | 0.53, 0.47 | 1.59, 1.15 |
| `blocks` | 1.53, 1.53 (-0.3%) | 32.0, 33.4 (+4.4%) | **0.85, 1.10** | 0.44, 0.46 | 1.06, 1.00 |
| `volleys` | 1.59, 1.53 (-3.5%) | 13.1, 13.5 (+3.1%) | 0.21, 0.22 | **1.95, 2.05** | 1.32, 1.31 |
| `disk` | 0.33, 1.27 | **188, 209 (+11%)** | 4.28, 1.24 | 2.25, 0.40 | 1.83, 1.09 |

## What it shows

- `fast` is level. Its median ratios include the starred run, and its CPU ratio follows which TCP won: about 1.6 against `cubic`, and 1.1 to 1.2 against `pooled`.
- `blocks` took 2 to 5% longer on each of the three seeds, which may be a small real loss. TCP also took 0 to 4% longer in those runs. The p99 ratio was worse on all three: by 35% on one, and by 4% on the others.
- `volleys` took 3 to 4% longer on two seeds, and 1% less on the third. Its small stages take about twice as long as TCP's, in both builds.
- `disk` cannot tell the builds apart. The rise in its median gain is no improvement of Tagflow's: the better TCP's median was 40 ms beside 2d06bebc and 371 ms beside 0.8.0. The same `pooled` on the same seed took 25 and 819 ms, under two minutes apart. The 11% loss in Tagflow's own mean is well inside that noise too.
- The gain in `disk` sets one run of Tagflow against the luckier of two runs of TCP. Tagflow beat the worse TCP in all ten runs, and the better in three. These runs do not show that it keeps 0.8 of TCP's speed on a shared disk.

`hundred` and `own-disk` were not run.
