# A shared disk: the device, not the product

**On one seed, four hosts that share a disk ran ten times slower than TCP. That was the device, whose speed changes sevenfold within minutes.** The same swing makes TCP 26 times slower than Tagflow on another seed.

## The question

The `disk` case saves 12 GB in 16 s on one virtual disk: 6 Gbps, and three times that in its burst. TCP had always run first, and Tagflow last. Was Tagflow slow, or had the device tired?

## Method

Tagflow ran first and last, with the two TCP systems between. Before and after each, `dd` wrote 1 GB directly, and 1 GB through the cache with a sync. The machine had 32 virtual EPYC cores and ran nothing else.
The builds, 2d06bebc and 786acc81, ran in turn, without LTO. Every byte was checked. A star marks a run with 3% or more of its time stolen.

| Seed | Build | Mean stage, ms: Tagflow first | `pooled` | `cubic` | Tagflow last | The device, GB/s |
|---|---|---|---|---|---|---|
| 10101 | 2d06bebc | 249 | 769 | 1,110 | 429 | 0.36 to 2.5 |
| 10101 | 786acc81 | 380 | 823 | 926 | 441 | 1.4 to 2.2 |
| 10102 | 2d06bebc | 232 | 391 | 684 | 297 | 1.1 to 1.7 |
| 10102 | 786acc81 | 156* | 443 | 2,243* | 1,262* | 0.68 to 1.6 |
| 20201 | 2d06bebc | 556* | 5,057 | 5,349 | 193 | 0.71 to 1.4 |
| 20201 | 786acc81 | 69* | 3,193 | 5,666 | 650 | 0.76 to 1.7 |

## What it shows

- Seed 10101 is the one that had given 0.09 and 0.11 of TCP's speed. It now gives 1.8 to 3.1, in either place of the order.
- One build on one seed took 69 and 650 ms, three minutes apart. The burst needs 2.3 GB/s, so the device is the bottleneck, and a queue turns each change of its speed into a far larger change of the mean.
- Eleven of Tagflow's twelve runs beat the better TCP. The twelfth had 0.35 of its speed. The device had halved since that TCP run, and `cubic`, which ran just before, took nearly twice as long as Tagflow.
- The product wastes nothing there. Both sides wrote 12.9 to 13.2 GB, but for one first run with 14.0. Tagflow made 36,000 to 52,000 writes and 4,000 to 6,700 flushes, against 8,000 to 20,000 and 450 to 2,300.
- Tagflow's last run was slower than its first in five of six, so a fixed order favours whoever runs first.

So nothing was changed. One run on such a device says little: alternate the order, and measure the device beside each run.
