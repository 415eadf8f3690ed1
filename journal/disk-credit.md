# Credit for a disk that is slower than its link

## The problem

The limit on unsynced bytes turned the disk's pauses into bytes at the *link's* rate, on top of a window of eight quanta. A disk at 8% of
25 Gbps therefore had up to 100 ms of writes queued, with hardly any rank among them, and the smallest quarter of the stages took
eight to ten times as long as over TCP. A fixed cap was no answer: 3 MB helped that disk, and 1 MB made a disk at half of 1 Gbps worse.

## The rule

`c2e6407` keeps the rule and learns the rate. The window and three pauses are both scaled by the disks' share of the link.

- The rate is bytes over busy time, in spans of 10 ms. A higher sample is taken at once. A lower one counts, by half, only if the
  disks held a third of the limit for most of the span. Otherwise a trickle that lingers for 20 ms would pass for a slow disk.
- A pause counts only from when the disks were so pressed, for the same reason. It fades in half a second, where it took two.
- Pieces that come while they are pressed say so, and the store writes them at once. Without that, a small limit would wait for the linger.
- The limit is at least three quanta, or the disk would idle during a grant's round trip.

We did not use the time that a byte takes, as a controller for links does. It grows with the backlog, so a limit that follows it feeds on
itself unless the queue is drained now and then to see its least. The wait between a disk's answers does not. For that reason the
disks do not share the estimator of the paths. None of these constants was swept.

The limit alone was not enough, because a record's sync waits behind whatever the disk has been given. The store's loads shrank with it, and its
backlog now goes in rank order: see [several-disks.md](several-disks.md).

On a link of 100 Mbit/s that limit was too tight. A third of it was about 55 kB, so 70% of the writes were hurried at that size, and the store's threads ran
twice as often as 0.2.0's. The buffer is now at least 512 KiB, scaled by the disks' share. With a thread that has just written also keeping the next batch's timer, 1 GB on
16 hosts took 59,000 runs and 5.5 CPU-s of those threads, from 101,000 and 8.3. 0.2.0 took 51,000 and 4.0.

## Figures

Mean stage time over the ideal, on seeds 4, 5 and 6. Seeds 1 and 2 were used for tuning. Real runs had 8 cores, and tmpfs behind `faults/slow`.

| Case | | 0.2.0 | Now |
|---|---|---|---|
| slow-disk | Real, in turn | 3.04, 2.60, 2.69 | 1.41, 1.49, 1.29 |
| | Simulated | 1.83, 1.61, 1.72 | 1.23, 1.19, 1.16 |
| half-disk | Real | 2.12 (seed 4) | 1.18, 1.18, 1.14 |
| | Simulated | 1.11, 1.13, 1.10 | 1.08, 1.09, 1.06 |

The real runs are of `55cf6b0`, and include the new engine. The first had 4% of its cores' time stolen. Against cubic, slow-disk went from 0.66 to 1.42 times as
fast, and half-disk is 1.78 times. The simulator flattered 0.2.0, because its records never wait behind flow bytes.

Rank order in the simulated disk took the smallest quarter from 11 to 7 ms on slow-disk, and left the mean alone. Under `fifo-lm` it undid
the sharing of a link, and the policy lost most of its lead over `fair`, so only `fifo-tiers` ranks its pieces.

At `9e4c82e`, where a coflow's waiting batches take its latest rank, seeds 811 to 813 gave 1.21, 1.14 and 1.28 on slow-disk, and 1.13, 1.18 and 1.14 on half-disk. Up to 3% of the
cores' time was stolen. The simulator's disk still ranks each piece as it came.
At `da0fd06`, seeds 7311 to 7313 gave 1.18, 1.28 and 1.20 on slow-disk, and 1.13, 1.13 and 1.14 on half-disk.

## What remains on slow-disk

The simulator's own 1.2 is three syncs and the grants for a small stage, 5 ms, and the order among middling ones. The rank counts bytes in time of the link,
so on these hosts it leans twelve times further towards first in, first out than it means to. A rank that knew the disks' rate was not tried.
Real runs add the wait of each sync behind 2 ms of writes, and copiers that are late. The smallest quarter is still 1.4 to 1.7 times cubic's,
which writes in turns of 64 KiB and syncs no record.
