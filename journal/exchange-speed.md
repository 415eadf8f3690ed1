# `Exchange` and `keep_bytes` beside Arrow Flight

A trial of 0.6.0 found that an `Exchange` took 5.6, 5.5 and 8 times unencrypted Flight's time for 1 MB, 100 MB and 2 GB. The target was 3. `keep_bytes` had over twice a file's CPU, and was to be no slower.
`clients/python/benchmark/transfer.py` measures both.

**Kept: a canvass in place of trial coflows, and room for a body before it is read. The target is missed at 1 MB, and for `keep_bytes`. At 100 MB and 2 GB it is met only where the CPU bounds Flight too.**

Unless they are marked, the figures are from three cores of a very crowded machine, with the `quick` profile. Equal runs differ by a fifth, so each is beside Flight or files of the same run.

| Times Flight's, with seed 92 | 1 MB | 100 MB | 2 GB | 7 MB in 60 maps | 300 MB in 60 maps | 40 MB in 1,000 maps |
|---|---|---|---|---|---|---|
| `Exchange`, tmpfs | 3.1; 4.2 to 4.3 in three longer runs | 2.4 | 2.9 | 8.7 | 3.0 | 18 |
| `Exchange`, one disk | 4.9 | 3.0 | 2.6 | 9.2 | 3.3 | |
| `StreamingExchange`, tmpfs | 3.1 | 2.7 | 3.2 | 11 | 3.4 | 35 |
| `StreamingExchange`, one disk | 4.9 | 3.2 | 2.6 | 15 | 3.9 | |

The last three columns have uneven partitions and other seeds, and nothing was tuned on them. Flight makes 16 calls however many maps there are. A map costs 4.3 ms of CPU here, or 8.7 when it streams, and no function has over a few percent of that.
**The changes below do little for large shuffles:** their ratio on these cores was already 3.2 to 3.3 at 100 MB and 3.0 at 2 GB.

## The roofline

| Size | What bounds it | Limit |
|---|---|---|
| 1 MB | 11 calls in a row, and 6 syncs: the opening, two files, the batch, the flows and the verdict. Flight has one round of calls | At the [0.26 ms](python-shuffle.md) that a call costs the client, the calls alone take the 3 ms that Flight did in the trial. That leaves 6 ms for the syncs, the daemons and the bytes |
| Large, on tmpfs | CPU. A byte is written twice, read twice, summed, checked, sealed and opened, and crosses two sockets. Flight's crosses one | About 2.3 CPU-s/GB [by those passes](passes.md), against Flight's 0.85 in the trial: 2.7 times. We measured 2.9 to 3.2 in CPU |
| Large, on one disk | The disk, which wrote 1.2 GB/s and read 1.3 to 2.2 for one `dd` | 4 GB of writes and 2 of reads. With cores to spare Flight takes 0.3 s or less, so 3 times needs a disk of over 6 GB/s |

Only dropping a promise removes a write. The map's synced file is what lets a lost receiver be replaced, and `write` fail for a disk that has lost it. The receiver's is what `saved` means.

## Small shuffles

Each writer made a [trial coflow](bugs/exchange-fails-if-chosen-host-drains.md) to see whether a host drains. That was three calls and two writes of the keepers, so four writers made four coflows beside the real one.

| Option | Result |
|---|---|
| The owner tries once, or writers use the list of available hosts | Not built. The first is stale by the first batch. The second is a hint, so a drain that has been answered could still fail the shuffle |
| Spares by default, which take a refused receiver's flows | Not built. It changes what happens at every fault |
| **`GET /v1/canvass`, which asks those hosts and writes nothing** | 53, 61 and 60 ms became 45, 49 and 47, and the CPU fell by 16 to 25%. Those runs include the canvass that `finish` [now needs](bugs/exchange-finishes-on-dead-host.md) |
| The canvass answered from a snapshot of the engine | It showed no clear gain. A snapshot walks every group, and that was 7% of all CPU. It now reads two flags |
| Starting the index's writeback beside the data's | Four writers' syncs took 9.0 ms against 10.8, and then 11.7 against 12.2. Dropped, as within the noise |

The trial stays for any host that does not say yes within 0.1 s. A busy host drops questions, so silence there proves nothing.

The 90 ms of CPU that are left, against Flight's 24, are about two fifths Python's. We saw no single large part. A third of a call goes to `http.client`'s parsing of headers, each writer's `GET /v1/host` takes a snapshot, and each reader asks for the verdict. We put each at about 5%, and changed none.
Reading a large partition over several connections should help where cores are idle. Three cores cannot show that, and a host's many readers would share the same buffers, so it was not built.

## `keep_bytes`

| 1 GB in bodies of 62 MB, on tmpfs | Times a file's, in three turns |
|---|---|
| Before | 2.04, 1.69, 2.11 |
| The daemon takes room before it reads, into huge pages, in steps of 128 KiB | 1.69, 1.77, 1.59 |
| And the client does not copy the body first | 1.43, 1.38, 1.51 |

A process may hold 170 MiB of bodies. A third such body was read whole, refused, and sent again after a pause. The daemon's three changes were not timed apart. With bodies of 6 MB, which were never refused, no gain was shown: 1.6 and 1.5 became 1.35 twice, but only as the files' times rose.
Room that is taken first could be held by a client that sends nothing, so such a body must keep the pace of other uploads while any waits.

**What is left.** A file costs one copy, and one more read for its sum. A body is encoded into memory, copied three times on its way from there to the daemon's buffer, summed for its name, sent to its own host, summed and checked for the store, written, and read back past the page cache with another check.
So it cannot cost as little as a file while it is [a flow from its host to itself](sources-in-the-store.md).

| Tried | Result |
|---|---|
| Reading a kept source in blocks on tmpfs too (`34da0d96`, removed in `9a2b2daf`) | The store checks whole extents, so bursts had read 2.5 to 4 times their bytes. The daemons' reads fell from 1.7 GB to 1.0 for 400 MB, but the time stayed at 1.33 of a file's. Each block takes a thread |
| Sending from the body while it is still in memory | Not built. The next upload needs that memory just when it would pay, and the store already keeps its latest 64 MiB |

## On a quiet machine

`2f75e014` on 32 cores, with seed 7. **An `Exchange` is within 3 times Flight's only at 100 MB on tmpfs.** Cells are the median time and CPU in ms.

| Way | tmpfs: 1 MB | 100 MB | 2 GB | One disk: 1 MB | 100 MB | 2 GB |
|---|---|---|---|---|---|---|
| Flight | 5.8, 33 | 35.6, 260 | 237, 4,418 | 5.9, 35 | 38.0, 295 | 218, 4,197 |
| `Exchange` | 25.7, 67 | 81.1, 644 | 738, 12,501 | 33.4, 84 | 169, 539 | 1,838, 6,814 |
| Its time over Flight's | 4.4 | 2.3 | 3.1 | 5.7 | 4.5 | 8.4 |
| Its open, write, finish and read | 4, 12, 3, 7 | 5, 42, 5, 30 | 5, 242, 138, 354 | 6, 16, 5, 7 | 7, 91, 23, 32 | 6, 678, 417, 723 |
| `StreamingExchange` | 22.0, 69 | 82.8, 680 | 665, 11,553 | 30.2, 91 | 153, 554 | 1,917, 7,014 |
| Files, by hand | 17.9, 52 | 112, 785 | 741, 12,473 | 23.6, 71 | 184, 636 | 1,762, 6,701 |
| `keep_bytes` | 22.6, 71 | 141, 1,142 | 1,141, 24,516 | 28.9, 88 | 188, 1,014 | 2,418, 12,135 |
