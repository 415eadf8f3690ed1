# A bulk flow's grant goes as one burst

**Kept: in the midst of a coflow that is not short, a sender with no real-time priority spends up to 750 kB at once, where it spent 250. That saves about 5% of the CPU on busy cores, and no time. The quantum, the window and the order are as they were.**

*Real* figures are from 32 quiet virtual Zen 3 cores, Linux 6.18, thin LTO, seed 1, with `fast` cut to 2.5 s and `hundred` to 2. Variants ran in turn, and bytes were not read back.

## The problem

At 25 Gbps a grant of 750 kB was three bursts, which two or three threads sent at once. They met at the lock of the host's queue, their datagrams lay mixed in the receiver's sockets, and each burst was a piece of its own in the store.
[Longer bursts for all](receiving.md#what-failed) had saved a tenth of the CPU before, but they changed the quantum too, and slowed stages in racks.

| `fast`, CPU-s/GB by sampling | Before | Whole grants, and longer batches |
|---|---|---|
| The kernel's three copies: from the source, and to and from the socket | 0.52 | 0.41 |
| Waiting for the kernel's locks in the network | 0.07 | 0.01 |
| Senders, in all | 1.03 | 0.71 |
| Receivers, in all | 1.37 | 1.14 |

We had expected to save wake-ups, but those cost only 0.04 before. Most of the gain is in copies that run faster while fewer threads do.

| Real: mean ms, CPU-s/GB | `fast` | `busy-plain` | `hundred` |
|---|---|---|---|
| Before | 31.8, 32.5; 2.50, 2.54 | 60.7, 59.8, 55.9; 2.46, 2.41, 2.32 | 14.9, 17.2, 15.6; 2.10, 2.22, 2.14 |
| **Whole grants** | 32.6, 32.6; 2.21, 2.23 | 60.5, 58.8, 55.4; 2.38, 2.28, 2.22 | |
| Those, with batches and loads twice as long. In `hundred`, bursts of 1 MB for 500 kB | 33.4, 33.6; 2.14, 2.18 | 58.6, 59.3, 59.1; 2.21, 2.12, 2.15 | 16.2, 18.6, 17.4; 2.08, 2.02, 2.05 |
| A quantum of 500 kB, as one burst | 32.6, 33.3; 2.16, 2.26 | | |

So a long burst has at most 750 kB, and nothing changes at 100 Gbps or below 13. In those runs a flow's last grant was long too. Now it is not, since its stage waits for it.

A load used to be taken over by its age, which grew with its length. Now that happens once nothing of it has left for two spans of patience, so a long burst is rescued as soon as a short one.

## On fresh seeds

This is the code as it was kept, on a second machine, but with long bursts at any priority. Each figure is one run. That machine slowed by a fifth during the runs of `fast`, and 0.6.0 with it.

| Mean ms, p99 ms, CPU-s/GB | Without long bursts | With them |
|---|---|---|
| `busy-plain`, seeds 8101 to 8103 | 59.8, 332, 2.34; 55.0, 591, 2.31; 66.7, 778, 2.36 | 60.6, 328, 2.27; 62.3, 661, 2.22; 59.7, 734, 2.14 |
| `blocks`, twice | 39.0, 557, 3.15; 48.5, 589, 3.75 | 42.2, 567, 3.04; 40.2, 602, 3.11 |
| `own-disk`, three times | 21.5, 111, 2.82; 33.5, 193, 2.88; 22.5, 119, 2.86 | 20.8, 101, 2.66; 29.8, 201, 2.75; 28.9, 193, 3.00 |
| `fast`, seeds 8101 to 8103 | 34.6, 273, 2.41; 38.1, 509, 2.86; 43.7, 620, 2.89 | 38.1, 283, 2.57; 36.6, 501, 2.64; 46.1, 678, 2.85 |
| `stolen`, twice | 50.9, 339, 2.93; 56.5, 426, 2.95 | 55.2, **491**, 2.81; 50.6, **615**, 2.59 |
| `fast-1500`, twice | 46.4, 343, 3.17; 45.8, 337, 3.12 | 45.0, 338, 2.96; 48.8, 402, 3.11 |

The last three have real-time priority. There most of the first runs' saving did not return, `fast` took 4% longer, and the p99 of `stolen` rose in both runs. So such a daemon sends no long bursts.
The runs of `blocks` and `own-disk` also had the [turns](taking-turns.md) switched on, and are too noisy to show a change of 5%. A stolen core with no raised priority was not run.

## The order

The simulator always sends long bursts. These runs are at 25 Gbps, with single datagrams. Each cell is the geometric mean over the seeds of the time with long bursts over that without, and its range.

| Case | Seeds | Mean | p99 | Smallest quarter |
|---|---|---|---|---|
| `fast`, with quick disks | 4 | 1.01 (1.00 to 1.02) | 1.01 (1.00 to 1.04) | 1.05 (1.04 to 1.05) |
| `fast`, with queues of 1 MB | 8 | 1.01 (0.99 to 1.02) | 1.02 (0.99 to 1.05) | 1.02 (0.98 to 1.06) |
| Three racks of four, at 4:1 | 32 | 1.00 (0.90 to 1.11) | 1.02 (0.87 to 1.48) | 1.00 (0.89 to 1.15) |
| The same, with queues of 1 MB | 8 | 0.99 (0.96 to 1.04) | 0.99 (0.93 to 1.12) | 1.02 (0.96 to 1.10) |

A short stage can wait 0.16 ms longer behind a long burst. The real runs did not show that: the smallest quarter of `fast` took 5.5 and 5.7 ms, against 5.6 and 5.8.

`a_seeded_workload_keeps_its_means_at_25_gbps` failed once with this change, at 1.704 times the ideal in racks, where it allows 1.7. Its eight seeds are too few for that margin.
Five sets of eight gave 1.65 to 1.71 without long bursts, and 1.61 to 1.69 with them. With none across a rack's link that is at its limit they gave 1.62 to 1.67, which is no different, so that rule was not kept.
