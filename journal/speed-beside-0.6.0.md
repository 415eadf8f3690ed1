# The first speed work beside 0.6.0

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
