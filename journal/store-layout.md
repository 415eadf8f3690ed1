# The store's layout

The order of indexing, the backlog and the answer to a failed write have since changed: see [store-threads.md](store-threads.md)
and [several-disks.md](several-disks.md).

## The problem

A stage waits for three or four syncs in a row: its admission, its last bytes and its verdict. The
same disk must take 25 Gbps of bulk data, and a host with 100,000 flows must serve within 2 s of a
crash. A file for each flow was known to be about 18 times slower than a shared log, so the open
questions were where the index goes and what a sync has to wait for.

## Where the index goes

| Option | Syncs to save a piece | Recovery reads | Verdict |
|---|---|---|---|
| One log for bytes, index and records | 1 | everything, or a footer for each segment | A record would wait behind megabytes. Deletions need tombstones that outlive every segment they name. |
| Raw segments, index in a journal | 2, in a row | the journal | The simplest, but each flow pays a journal sync too: 0.3 ms alone and 1.7 ms with 48 stores on one disk. |
| Frames that describe themselves, index journaled later | 1 | the journal and about 128 MiB | Chosen. |

Only the third was built. The cost of the second is the measured time of a record's sync.

The price is that a deletion overtakes pieces still on their way to the disk. So pieces are
numbered, a deletion names the first number it does not cover, and frames are indexed strictly in
that order. The running store and recovery apply the same list of changes through one function, so
the rule is written once.

## The journal

A log that is compacted into a new file needs free space to record a deletion, which is just what a
full disk lacks. Two files that take turns need none, and no rename or directory sync either. They
also sync faster. Median of 300 direct writes, each with `fdatasync`, in two runs:

| Write | Appending | Into `fallocate`d space | Overwriting |
|---|---|---|---|
| 4 KiB | 0.27, 0.29 ms | 0.20, 0.19 | 0.18, 0.15 |
| 64 KiB | 0.40, 0.39 | 0.31, 0.23 | 0.19, 0.13 |
| 1 MiB | 0.54, 0.50 | 0.61, 0.52 | 0.42, 0.38 |

## Segments

Measured with `cargo run --release -p tagflow-store --example measure` at `eb1827b`, one change at a
time, on a quiet 32-core virtual machine with ext4. Medians and ranges of three runs.

| Variant | Write, Gbps | CPU-s/GB | 50 kB flow with 48 stores, p50 ms |
|---|---|---|---|
| As shipped: 4 writers, 2 MiB frames, direct | 19.2 (18.8-23.8) | 0.26 | 2.8 |
| 1 writer | 13.0 (12.5-13.8) | 0.29 | 3.1 |
| 2 writers | 17.0 (15.6-17.0) | 0.27 | 3.5 |
| 8 writers | 19.3 (15.2-19.3) | 0.30 | 3.5 |
| 4 MiB frames | 17.9 (17.8-18.2) | 0.27 | 3.4 |
| A sync for every frame | 17.9 (15.5-19.7) | 0.30 | 3.4 |
| Segments allocated ahead | 18.6 (17.4-20.0) | 0.29 | 2.6 |
| Through the page cache | 15.3 (13.1-15.7) | 0.57 | 2.7 |
| Buffers of small pages | 10.8 (10.7-12.4) | 0.35 | 3.5 |

- Each writer has its own file because ext4 takes the inode's lock exclusively for a direct write
  that extends it (`ext4_dio_write_checks` in `fs/ext4/file.c`).
- Allocating segments ahead was expected to matter, and did not beyond noise. It would cost 128 MiB
  for each of 1,000 daemons on one machine, so segments simply grow.
- Huge pages were expected to be a detail, and were the largest effect. But a huge page for every
  buffer costs a slow host 2 MiB where it needs 100 kB. The first pool mixed both kinds, and so kept
  its first, small-page buffers in use for ever. `1aaf15d` keeps them apart.
- Reusing emptied segments would save tmpfs its page allocation, which is most of the store's cost
  there. It was not built: a disk gains little, and segments that coflows share are seldom emptied whole.

## When to sync

The first rule wrote a batch after four syncs' time, at least 2 ms. In a 48-host replay the store's
threads then took 13% of all processor time, mostly in waking. Nobody waits for the middle of a flow,
so it now lingers for 20 ms, and only a flow's last byte hurries it. Two traps followed:

- After a loss the last byte is not the last to arrive. The store remembers which flows' ends it has
  seen, and hurries whatever else comes of them.
- A flow within one host outruns its link, and would stall on the transport's cap on unsynced bytes
  until the timer fired. So a batch also goes once it holds 16 ms of the link.

Unsynced bytes first queued first in, first out, so when the disk was the limit a small stage waited behind
all of them. On a busy 8-core virtual machine, beside a giant (median of three runs):

| Cap on unsynced bytes | 1 MiB stage, p50 and p99 | Bulk rate, as a share of the disk's |
|---|---|---|
| 64 MiB | 35 ms, 93 ms | 79% |
| 32 MiB, chosen | 23 ms, 40 ms | 81% |
| 20 MiB | 22 ms, 37 ms | 73% |

## Passing the backlog

Once the link outran the disk, that wait doubled ([against-the-last-release.md](against-the-last-release.md)), and
a smaller cap gave back only part of it. A queue for urgent pieces had been ruled out, because deletions rely on the
order of the pieces' numbers. But a piece needs no number until it is written, or until a deletion must cover it.

| Commit | Change |
|---|---|
| `59c914e` | Pieces are numbered when their write begins. A buffer with any of a coflow's first 8 MiB passes up to 16 others. The format is unchanged. |
| `74768a6` | Two writers on a device in place of four, because each of a stage's syncs waits in the device's queue. |
| `87e6c54` | The receiving thread takes the checksum, while the bytes are in its cache. The disk used to wait for a writer to do it. |
| `83c0665` | Receiving lanes give up their 3 MiB of buffers at rest. |

They were not timed one by one. Together they took a small stage beside a giant from 1.2 times 0.1.0's median to
0.8 times. Passing is safe because a deletion first numbers every buffer up to the last that it covers, a flow's
version never changes without a deletion, and the transport counts only the saved bytes that have no gap before them.
`c8d72ee` crashes the store while buffers pass.

`74768a6` said that two writers keep the disk as busy as four. That is nearly so. On a quiet 32-core machine, in six
runs each, in turn:

| Writers, frames a sync | To disk, Gbps | Beside a giant: p50, ms | p99 |
|---|---|---|---|
| **2, 4** | 24.5 (21.2-27.5) | 11.4 (10.2-13.0) | 17 (15-24) |
| 3, 4 | 25.9 (22.1-28.3) | 14.7 (13.6-17.9) | 23 (21-29) |
| 3, 2 | 24.5 (22.1-26.7) | 12.2 (11.7-13.4) | 20 (17-24) |

The disk's own rate was 35 Gbps, so a third writer does not reach 90% of it either, and every small stage would pay.

## Memory and recovery against 0.2.0

The published peak had gone from 60 MiB to 132-166, and serving after a crash from 214 ms to 548. Part of the first was method: with `--runs 3` the later
transfers keep frames for readers, and 0.2.0 then peaks at 111 to 114 too.

The rest was in the pool. A thread that finds no huge buffer takes one of small pages and fills it, and a worker adds a huge one. Both were kept, so the pool held its peak twice. Such a stand-in is now
unmapped once a huge one is in stock. After a first transfer of 2 GiB the receiver held 112 and 68 MiB before, and 62 and 59 after. 0.2.0 held 48 and 50. Stand-ins still overlap with their successors for a moment, and the heap and the program have grown by 10 MiB.

A profile of a start with 100,000 flows showed where its time went.

| Cost | Share | Now |
|---|---|---|
| The control plane takes the flows on, with digests and 128-bit sums, through the transport's port | A third, and over four times 0.2.0's | The same |
| Each piece is entered in its segment's space by itself | 12% | 8%: a frame's pieces are entered at once |
| Each piece is looked up twice before it is added | 8% | 3% |
| A walk over all flows for missing files, and an event for each whole flow | About 5% | Only if a file is short, and no event |

`tagflow bench --only memory,durable,recovery --mtu 9000 --runs 1`, in turn, on 8 cores of a busy machine:

| | 0.2.0 | `da0fd06` |
|---|---|---|
| Peak to disk, MiB | 57, 58, 58 | 69, 64, 78 |
| Peak into memory, MiB | 56, 56, 58 | 98, 74, 86 |
| Serving after a crash, ms | 286, 302, 386 | 433, 305, 425 |

## Faults

- A full disk first looked like one more failed write, to be met with a restart. That would loop, and
  block the deletions that end it. Writes now wait while the journal goes on. This was also run on a
  real 120 MiB tmpfs that another program filled in mid-transfer, with a restart while full.
- Linux reports a lost write to one `fsync` only ("Handling errors during writeback" in the kernel's
  VFS documentation). So a sync is never retried, even for lack of space, and without direct I/O the
  cache is dropped after each.
- A killed process leaves writes that only the cache holds. Recovery syncs before it reads, or it
  would report as durable what a power cut could still take.
- The version is a file's name, since a flipped bit in a version field would keep a host down for good.

The crash test passed at its first run, which proved nothing, so nine rules were removed one at a
time. It caught six. The other three (a torn frame with a sound table, a removed segment that comes
back, a deletion between adjacent pieces) got tests of their own in `aace40c`.

The test of 200 senders into a slow disk failed on two cores, and not for memory. The round trip had
grown past the transport's timeouts, late answers gave no sample, and the repeated offers and pings
kept it there: 0.5 MB/s, with 85% of grants lapsing. `c370a5c` backs off on a late answer. Its own
test then showed that a steady path left the timeout no margin, which `b2dca92` mends.
