# Against plain TCP

These are **real** daemons on one virtual machine of 32 AMD EPYC cores, with default settings and every byte checked. [versus-tcp.md](../../docs/versus-tcp.md) has the method.

## Stage times

| Case | Hosts and links | Work | Raised priority |
|---|---|---|---|
| `fast` | 4 at 25 Gbps | Exchanges of every size, at 60% load | Yes |
| `busy-plain` | The same | The same, with a process spinning on each core | No |
| `disk` | The same | 8% load, saved to one virtual disk | No |
| `blocks` | 7 send to 3, at 25 Gbps | Wide stages of 10 to 100 kB blocks beside giants, at 45% load | No |
| `volleys` | 8 at 10 Gbps | 300 short stages a second beside giants, at 35% load | No |
| `hundred` | 2 send to 1, at 100 Gbps | 100 stages a second beside giants, at 55% load | No |

```sh
sudo tagflow versus fast --seeds 1,2,3
scripts/mixes.py blocks --seed 1 > w.jsonl && sudo tagflow versus w.jsonl --no-realtime --systems pooled,tagflow
```

`disk` is `tagflow generate fast --load 0.08`, with `--data-root` on the disk. Only `fast` and `busy-plain` also ran `cubic`.

*Gain* is the better TCP's mean stage time over Tagflow's. The next three columns are Tagflow's figure over that TCP's, so less is better.
Each cell is the median of seeds 11, 12 and 13, which nothing was tuned on, with the worst in brackets. The program is `560c8e27`, a late build of 0.6.0, and 0.5.0 ran in turn.

| Case | Gain | p99 | Smallest quarter | CPU | 0.5.0's gain |
|---|---|---|---|---|---|
| `fast` | **2.33** (2.09) | 0.47 (0.74) | 0.49 (0.55) | 1.27 (1.30) | 2.34 (2.11) |
| `blocks` | **1.46** (1.15) | 0.83 (1.04) | 0.43 (0.71) | 1.35 (1.37) | 1.57 (1.56) |
| `volleys` | **1.39** (1.32) | 0.22 (0.28) | 2.24 (2.56) | 1.46 (1.55) | 1.51 (1.42) |
| `busy-plain` | **1.33** (1.32) | 1.06 (1.24) | 0.74 (0.75) | 1.77 (1.79) | 1.51 (1.48) |
| `hundred` | **1.03** (0.85) | 1.04 (1.10) | 1.91 (1.98) | 1.60 (1.66) | 1.38 (0.95) |
| `disk` | **0.85** (0.74) | 1.08 (1.33) | 1.42 (1.56) | 1.47 (1.52) | 0.85 (0.85) |

**At 100 Gbps and on one shared disk, Tagflow gains nothing.**
Up to 4.4% of the time was stolen in `hundred`, on its worst seed of each release, and at most 2.7% elsewhere. When a hypervisor takes more, [the gain goes](../earlier-figures.md#on-a-crowded-hypervisor) in the other cases too.

## Missed targets

The goal is a gain of 2 everywhere. These lesser targets are missed too, by causes that were measured in 0.5.0, and no miss has been shown to be a limit of the hardware.

| Target | Measured cause |
|---|---|
| `volleys`: a gain of 1.9, with the smallest stages within twice TCP's time | A stage takes a dozen steps, and each waits for the last of several hosts. None is over a fifth of the time. Workers wait for a core for 30% of the time ([journal](../prompt-workers.md)) |
| `disk`: a gain of 1.4 | Of 21 ms, 5 pass between the last byte and its sync, and 2.3 go on the verdict's record. Four daemons share one device, and cannot make way for each other there |
| `fast`: no more CPU than `pooled` | TCP sends pages by reference. Tagflow copies, encrypts and checksums them ([journal](../receiving.md)) |

## Other conditions

Beside other TCP traffic (`beside`), 0.5.0 may be slower than 0.4.0. On three calm seeds the mean changed by -3%, -2% and +8%, and the p99 by +23%, -18% and +25%.
In `stolen` the mean rose by 2 to 5%, and that of the smallest stages by up to 20%. `racks` and `gray-link` were 4% faster, in one run each. The [journal](../against-the-last-release.md#050-against-040) has each run's limits.

Slower links, and single transfers on long, lossy and shared paths, were last compared with TCP [in 0.4.0 or earlier](../earlier-figures.md#stage-times-against-tcp).
At 1 Gbps the gain over `cubic` was then 3.0 for exchanges, 1.7 for gathers and scatters, and 0.97 at 10% load.

## What 0.6.0 costs

A sender now [reads each source twice](../../docs/sources.md), and a host [reads a lot back](../../docs/copies.md) before another gives it up.
These are the runs above, seed by seed. Each ratio is the median of the three seeds' ratios.

| Case | 0.5.0 | 0.6.0 | Ratio | That of CPU for each byte |
|---|---|---|---|---|
| `fast`, mean ms | 44.6, 38.5, 36.9 | 45.7, 40.0, 39.5 | 1.04 | 1.14 |
| `busy-plain`, mean ms | 90.9, 75.1, 79.5 | 108.6, 85.2, 86.3 | 1.13 | 1.08 |
| `blocks`, mean ms | 47.9, 36.9, 62.0 | 49.5, 51.6, 71.1 | 1.15 | 1.10 |
| `volleys`, mean ms | 14.0, 13.6, 13.5 | 14.8, 13.5, 14.8 | 1.06 | 1.09 |
| `hundred`, mean ms | 23.7, 15.3, 17.8 | 20.4, 27.4, 28.2 | 1.58 | 1.25 |
| `disk`, mean ms | 21.6, 15.7, 15.3 | 16.8, 13.8, 20.2 | 0.88 | 1.02 |

| Single calls, in three runs | 0.5.0 | 0.6.0 | Ratio of medians |
|---|---|---|---|
| A submission of 10 kB answers, ms | 2.05, 1.71, 1.63 | 1.65, 1.69, 1.75 | 0.99 |
| One of 64 MiB answers, ms | 2.9, 2.1, 2.1 | 25.2, 27.1, 27.4 | 13 |
| Its verdict comes, ms | 28.7, 26.9, 26.6 | 27.2, 28.1, 28.7 | 1.04 |
| `leave` with 1 GiB, s | 0.64, 0.64, 0.64 | 0.64, 0.74, 0.63 | 1.00 |

The single calls are of 681e08ad, before the keepers stored a call's sums, and without link-time optimisation. They had four daemons on loopback with their stores in memory, so they lack a disk's reads. Each submission's figure is the median of 100 small or 16 large ones, made one at a time.
