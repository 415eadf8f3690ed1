# Short coflows and bulk at the disk

## The problem

A stage of 1 MiB took 7 ms alone, until it was read, and 31 ms beside a giant. A trace showed three waits. Its write waited for one of the two writers, whose loads were 8 MiB. It
then waited in the device's queue, as did the verdict's record. And its read went to the busy disk, because the giant's unread frames had all 32 places in memory.

A bare program shows the device's part. The virtual disk serves requests in turn, and on ext4 without a journal a sync takes three turns: the bytes, the inode and the flush. A 4 KiB write with its sync took
0.27 ms alone, 1.05 beside one writer of 2 MiB at a time, 2.6 to 3.2 beside two, and 5.6 beside four. The writers moved 30, 30 to 34, and 35 Gbps.

## What was chosen

- A coflow is short until it is known to bring the host over 8 MiB. The store counts that itself, so it needs nothing from the protocol, trusts no declared size, and takes a wide giant of small flows for bulk. The threshold is one load, and was not tuned.
- Short coflows have their own batches, and take extra writers only past bulk of a worse rank. So priorities still hold, and under `fair` nothing passes.
- Bulk gives the device no further frame while such a write, or an awaited record, is under way. An account bounds that to 10 ms at once and a quarter of the time, since a busy host always has some record on its way.
- A short coflow's frame takes the place in memory of bulk's latest.

## Measurements

One run each, on 32 virtual cores of an AMD EPYC, with six daemons on one disk. Each row is the median of the stages of 1 MiB beside three giants of 4 GB, in ms.

| Design | Verdict | Read | Giant, Gbps |
|---|---|---|---|
| Before | 10.4 | 21.1 | 22.0 |
| The lane, and its frames kept | 10.1 | 11.7 | 21.5 |
| **And bulk makes way** | **7.2** | **9.0** | 19.6 |
| The same, with bulk in parts of 1 MiB | 6.3 | 8.0 | 17.3 |
| In parts of 512 KiB | 6.5 | 8.4 | 13.3 |
| With one writer for each lane | 7.9 | 10.0 | 13.0 |

Four hosts at 25 Gbps then shared that disk under a mixed load of 6 Gbps, with no raised priority. It is one seed, in ms.

| Design | Mean | Median | p99 | Smallest quarter |
|---|---|---|---|---|
| TCP, a connection for each flow | 58.6 | 25.3 | 495 | 13.8 |
| TCP, pooled | 25.7 | 11.7 | 189 | 11.2 |
| Before | 28.0 | 14.8 | 170 | 14.1 |
| **Chosen** | **21.7** | 12.3 | 124 | 8.9 |
| Parts of 512 KiB | 29.5 | 13.7 | 222 | 9.7 |
| Those, and loads of four syncs' time in place of twelve | 32.8 | 12.9 | 305 | 9.5 |
| One writer for each lane | 25.3 | 13.2 | 171 | 8.8 |

I had guessed that a shallower queue would help the daemons that share a disk, since one cannot make way for another. It did not: each request costs this device about 0.1 ms, and the lost rate outweighs the shorter waits.
I/O priorities were not tried. The real-time class needs a privilege, and in the idle class any other program could starve bulk.

## A second set

Three things had changed together, so none has a figure of its own. The engine no longer ticked. The pool kept its huge pages through bursts, where a fifth of the bytes had gone from small ones. And writes that passed bulk no longer
set the size of its loads. The machine was a Zen 3, and each figure is one run.

| Design | Verdict | Read | Giant, Gbps | Mixed load: mean, and smallest quarter |
|---|---|---|---|---|
| No lanes | 11.5, 11.7 | 21.6, 21.9 | 20.5, 21.4 | 21.4, 9.9 |
| **Chosen** | 6.6, 6.4 | **8.1, 7.9** | 20.2, 22.7 | 21.9, 9.0 |
| Bulk waits an eighth of the time | 7.0, 6.8 | 8.4, 8.3 | 21.6, 21.4 | |
| TCP, pooled | | | | 33.8, 12.7 |

So the lanes' gain in the mixed load's mean did not repeat, and TCP's own mean moved by a third between the two machines. The gain over it was 1.18 and then 1.54, on the same seed.
Every small stage's bytes were checked. All of the giants' were only in the first run of the first two rows, and elsewhere an eighth.

## Records, and slow disks

A sync on disk costs a store's thread four sleeps, which fits one hand-off and the device's three turns. The journal was already overwritten in place, and records already share syncs. In the bare program a short write with its sync took
0.18 ms over old blocks, and 0.27 where it extended a file. To write zeros ahead for the short lane would double its writes for that tenth of a millisecond, and was not built.

Behind a disk throttled to 0.45 GB/s, loads of 4 ms in place of 1 took 4.1 and 4.4 CPU-s/GB at both ends, against 4.8 and 5.0. That was on three busy cores, which hid any change in the stages' times.
It was left out: a real disk's loads already last twelve syncs, and a short write would wait four times as long behind one.

The variants that lost are behind switches in cb19b239.
