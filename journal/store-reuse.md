# Reusing the files of freed segments

## The problem

Into tmpfs a receiver spent 0.79 of its 1.28 CPU-s/GB in the kernel's write, and its five writers capped it near 42 Gbps. A probe that reused files removed most of that cost, and made a disk faster, but left old frames where a start would take them for new.

A bare program gives the roofline, on 32 virtual cores of an AMD EPYC. Each is one run.

| Writing | Threads | Gbps | CPU-s/GB | To free it |
|---|---|---|---|---|
| New tmpfs pages | 5, 10, 16 | 74, 127, 167 | 0.48, 0.58, 0.69 | 0.15 |
| The same, which the virtual machine has never touched | 16 | 34 | 3.4 | 0.16 |
| Huge pages, by `MADV_COLLAPSE` 16 MiB ahead | 5 | 23 | 1.19 | 0.003 |
| Over old tmpfs pages | 5 | 134 | 0.29 | |
| Direct I/O that extends a file | 2 | 30, 34 | 0.05 | |
| Direct I/O after `fallocate` | 2 | 32 | 0.05 | |
| Direct I/O over old blocks | 2 | 41 | 0.03 | |

So a store that has released nothing needs only more threads. It now has up to half of the cores, from 5 to 16, and starts one only when a batch is due and none is free.
I had expected huge pages to make that cheap. But each collapse drains every core's page lists under one lock, and took up to 70 ms. `fallocate` on tmpfs only moved the cost.

## What each change gains alone

These are from `flood` and `turnover` in `crates/store/examples/measure.rs`, on 32 virtual Zen 3 cores, three times in turn. `turnover` has one filling thread, which probably limits it on tmpfs. Neither reads the bytes back.

| Change | Before, Gbps | After | Before, CPU-s/GB | After |
|---|---|---|---|---|
| Up to 16 copiers, in an empty store on tmpfs | 60, 63, 62 | **107, 107, 104** | 1.01 to 1.05 | 1.19 to 1.22 |
| Reuse on tmpfs | 41, 48, 45 | 45, 49, 46 | 0.90 to 1.01 | **0.50 to 0.51** |
| Reuse with direct I/O | 23, 20, 23 | **30, 27, 28** | 0.21 to 0.24 | 0.22 to 0.25 |

The two floods before those, which warmed the machine's memory, took 16 and 96 Gbps.

## What makes reuse safe

| Danger | Answer |
|---|---|
| An old frame lies where the next would | Its stream is another segment's. |
| A tenant's old bytes imitate the next segment's frames, whose number can be guessed | Streams have a 64-bit salt, which is drawn after those bytes were written. Random jumps in the numbers would have needed no new layout, but jumps of 2^32 use the numbers up in a year. |
| A start without the journal keeps the old bytes for good, as unaccounted for | Each write ends with a mark. To search for a later header instead would infer the end, and read the whole file. |
| A backup has an earlier state of the file, with the same length | The mark is the length. A start reads one more block of each segment for that. |
| A backup overtook the writer, and has old bytes amid the new | Reads fail their checksums. A directory that is known for a copy resumes no unfinished flow from a reused file. |
| Such a backup is restored, and is not known for a copy | On real daemons a flow resumed after the old bytes, and was then sent again whole before its verdict. A flow that was already whole is like one on a damaged disk: it needs its source. |
| Such a backup is listed beside its original | It is as long, so the first on the list was used, and a read gave `data_lost`. A start now reads both files, and takes the one whose sound frames reach further. Their headers alone would miss old bytes inside one frame. The price is that an original with a damaged header can lose to an earlier copy, while that is listed. |
| A power cut gives the file its old name again | The rename, and then the salt, are synced before any frame. |
| A reader or a backup has the file open, or a hard link to it | It is removed instead. A write lease shows any other opening. |
| Room is promised that a blank holds | Blanks count as held, as unpunched holes do, with the same limits of 1/32 and about 5 s. To count them as free would have needed a way to take them back in the middle of a write. |

A write that a power cut tears is still found only by its CRC-32C, as in a new file.

## Flows that are saved during a backup

`backup_of_reused_segment_has_old_bytes.py` stays failing, and we see no fix. A copier reads each file once, so bytes that are written behind it are not in the backup, while a journal that it reads later lists them. New files have the same gap: a copy that stopped at the end of one lost the same ten flows.
To write no segment that another process has open would pass that script, and lose the same flows once the copier has moved on to the next file. The host cannot tell when a backup ends, so it cannot hold saves until then. The restored host's `data_lost` is true, and only a snapshot or a stopped daemon avoids it.
