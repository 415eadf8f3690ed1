# Reading saved flows back, and freeing their space

## The problem

The store alone read one sender's flows at the disk's rate, 24 to 26 Gbps, but 32 interleaved
senders' at 10. Sixteen readers in place of four changed little: the disk gave about 20,000
operations a second whatever their size. Interleaving is the normal case, because the transport
serves a coflow's flows in turn, a grant at a time: 9 kB at 100 Mbps, and about 100 kB at 25 Gbps.

## Options

The store alone, with extents of 62 kB, on an 8-core virtual machine. Ranges of six runs in turn,
half with the kernel's read-ahead at 8 MiB and half at 128 KiB.

| Way to read | Gbps |
|---|---|
| Direct, an extent at a time | 8.1-10.0 |
| Page cache, the kernel's own read-ahead | 6.8-15.9 |
| Page cache, advised as sequential | 15.8-21.4 |
| Page cache, prefetching 512 KiB around each extent (chosen) | 14.3-23.0 |

The last two are alike. Prefetching was chosen because it bounds what a lone reader wastes. Long runs
stay direct, at 0.15 CPU-s/GB.

Longer extents would be better than any of these, so the transport was made to stay on one flow for
a while. With runs of an eighth of a flow, the simulated rack's mean rose by 1 to 2.5% on three
seeds. Confined to long flows, runs took extents from 94 kB only to 126-158 kB with eight senders,
since several flows still share the window. Neither was kept. Sorting each frame by flow would cost
a copy, and was not built.

## A wrong turn

`77ebeec` lowered the size under which reads use the cache from 160 to 96 KiB, because direct reads
had given 17 Gbps and cached ones 12. Those runs were ten minutes apart on a machine that drifted by
more than that. The benchmark's own check also held reads to about 18 Gbps, until `5b0c1b8`. Run in
turn afterwards, a limit of 400 KiB gave 13.5 Gbps against 6.4 on the 8-core machine, whose disk read
at 15, and made no difference on a busy 32-core one.

## Small pages

We had blamed the count of operations, and the larger cause was the memory that they read into. Eight threads of a
script, reading a 1 GiB file at random, on a shared 32-core virtual machine (ranges of three or four runs):

| Each read | Gbps |
|---|---|
| 4 MiB, direct, into huge pages | 38-50 |
| 256 KiB, the same | 32-40 |
| 64 KiB, the same | 19-22 |
| 256 KiB, direct, into small pages | 15-16 |
| 256 KiB or 4 MiB, through the page cache | 18-23 |

- `c1c13c1` reads extents of 60 to 500 kB end to end into huge pages, and hands them to the socket uncopied.
- `21a9ae5` gives a long read its own thread, since the API's one thread copied at about 20 Gbps at most.

With both, four calls read 18.6 Gbps (18.2-18.7) where 0.1.0 read 12.6 (12.4-13.5), in three runs each, in turn.

A load of 2 MiB is a little longer in whole blocks, so its last read still spilled into small pages. We expected a
fifth from giving each buffer a tail for that. It gave little: 52% of the disk's rate (45-53) against 47% (41-51) in nine
runs each, and the same 20 Gbps. It stays because it also aligns the buffers by hand. Reading through gaps of 64 or
128 KiB gave nothing, and took 20 to 50 MiB more.

What is left is the length of an extent. A trace shows about ten reads in the disk's queue at all times, 14,000 a
second, of 230 kB on average: one burst of the transport. Longer ones would need an open buffer for each flow, which
the cap on unsynced bytes does not allow.

The last row of the table is also about the rate of sources that are not cached. Reading them directly could be faster,
but several receivers may want the same bytes, and it was not built.

## Freeing space

Compaction would copy live bytes and need free space to do it. Punching holes needs neither. At first
every release punched at once, often in the segment being written. When reading and releasing during
a 48-host replay doubled its stage times, that and the short reads were the suspects, and `9cf007b`
changed both. The first 130 stages of the rack workload then gave these means, in three runs in turn:

| Reading and releasing | Mean, ms |
|---|---|
| After the run | 392, 419, 393 |
| During it: lazy holes, cached reads (shipped) | 423, 436, 432 |
| Lazy holes, direct reads | 465, 456, 409 |
| Holes at once, cached reads | 491, 466, 427 |
| Holes at once, direct reads (as before) | 455, 431, 436 |

The doubling did not come back even with both changes undone, so neither is shown to be its cure. The
one full-length pair of runs, on eight cores, went the other way: 697 ms before and 765 after. Lazy
holes stay because they do less work for the same space.
