# Order at a real disk

## The problem

In `own-disk`, one receiver has a device to itself at 25 Gbps. Even its smallest stages waited 3 ms for their write, and a coflow of over 8 MiB had no way past a giant's two writers. The aim was 0.65 of 495d06da's mean.

**That was missed: the mean fell by about 4%.** With the receiver's store in memory it is 0.6 of what it was, so no order at the disk can reach the aim alone. The changes gain more on a slow device, and beside readers.

## The device's limit

A bare program wrote 64 kB with a sync beside bulk writers, on a quiet machine of 32 virtual EPYC cores. Two runs, as Gbps of bulk and the short write's mean in ms. Alone it takes 0.3 to 0.6.

| Bulk at the device | Appends | Appends that pause for the short write | Overwrites |
|---|---|---|---|
| 1 x 2 MiB | 26, 22; 1.3, 1.1 | 23, 19; 0.6, 0.6 | 31, 26; 0.9, 1.0 |
| 2 x 2 MiB | 24, 26; 2.9, 2.5 | 23, 24; 1.0, 0.9 | 32, 31; 1.9, 2.0 |
| 3 x 2 MiB | 21, 21; 6.4, 5.1 | 19, 19; 1.5, 1.5 | 32, 29; 3.2, 3.7 |
| 2 x 1 MiB | 21, 21; 1.8, 1.6 | 17, 17; 0.9, 0.8 | 29, 24; 1.1, 1.3 |
| 2 x 512 KiB | 18, 18; 1.6, 1.1 | 15, 16; 0.7, 0.5 | 25, 23; 0.8, 0.8 |
| 2 x 256 KiB | 13, 15; 1.3, 0.8 | 11, 12; 0.7, 0.5 | 19, 18; 0.7, 0.6 |

So this device is just as fast as the link, each request costs it about 0.1 ms, and the case's burst offers 1.2 times the link. In the simulator, a disk with 0.9 of the link's rate takes the mean from an ideal 6 to 7 ms to 9.5, and one with 0.6 to 15.
**A tenth of the device's rate is therefore worth more than a millisecond off each short write.** I had guessed the opposite.

## Designs on real daemons

Full size, in turn, one run for each of three seeds. Means in ms, and then the median of the smallest quarter's. Runs of one design differ by about 10%.

| Design | Means | Smallest quarter |
|---|---|---|
| Pooled TCP | 64.7, 45.0, 38.1 | 25.0 |
| The store in memory | 16.0, 14.8, 15.8 | 7.2 |
| Before | 28.2, 22.8, 26.5 | 10.0 |
| Credit by rank | 26.7, 24.1, 21.5 | 9.5 |
| Bulk never makes way | 22.6, 23.4, 21.7 | 10.5 |
| Credit, a writer for each better coflow, and 4 MiB at the device in rank order | 23.2, 18.1, 21.0 | 9.7 |
| That, with four writers, and bulk waits for every better sync | 24.6, 19.5, 26.7 | 8.8 |
| Two requests of 1 MiB | 23.0, 17.7, 23.1 | 9.3 |
| Two of 512 KiB | 30.4, 20.8, 32.1 | 10.3 |

The design that was kept then ran on six new seeds. Bytes were not read back in these runs, and the builds had no LTO. It waited for syncs a sixteenth of the time, and only writes under 128 KiB were brief.

| Design | Means | Smallest quarter, for each pair | p99 |
|---|---|---|---|
| Pooled TCP | 44.9, 53.9, 34.6, 43.8, 47.7, 23.4 | 25.7, 15.6, 17.6 | 409, 279, 166 |
| Before | 21.8, 24.7, 23.2, 25.4, 18.8, 19.7 | 9.3, 9.5, 8.6 | 248, 249, 124 |
| **Kept** | 19.7, 25.0, 22.7, 21.5, 20.3, 18.6 | 9.9, 9.4, 9.1 | 208, 216, 125 |
| Without credit by rank | 26.1, 23.0, 22.6, 22.6, 20.5, 19.6 | 10.3, 9.6, 9.6 | 223, 220, 121 |
| Waiting a quarter of the time | 51.0, 21.0, 21.9, 23.1, 19.4, 20.2 | 13.2, 8.3, 8.6 | 411, 229, 128 |

The host took time from the first pair. The gain on pooled TCP has a median of 2.1, and a worst of 1.26. `cubic` was not run.
In `disk` at half its length, the kept design took 24.5, 27.6 and 47.4 ms, the old one 22.2, 27.8 and 27.9, and pooled TCP 23.8, 29.1 and 28.0. The host took time there too, so that guard is not shown to hold.

## The store alone

`examples/stages.rs` gives a store such a mix with no network. Geometric means in ms, of ten seeds on that device, and of four on a model: one queue of 150 MB/s, 30 µs for each request, a delay of 0.6 ms, and a link as fast. On the model, switches stood in for the old design.

| Design | Device: mean, smallest quarter, lone giant's Gbps | Model: mean, smallest quarter |
|---|---|---|
| No disk | 4.9 | 68.9 |
| Before | 9.6, 2.5, 22.1 | 111.7, 28.4 |
| **Kept** | 9.7, 3.0, 24.2 | **100.2, 21.4** |
| Requests not bounded by time | 9.7, 2.9, 23.5 | 112.4, 35.6 |
| No third writer | 10.0, 3.0, 22.1 | 107.6, 20.3 |
| A fourth | 9.1, 2.9, 22.7 | 99.2, 19.0 |
| Waiting a quarter of the time | 9.9, 2.8, 23.1 | 107.3, 19.8 |
| Only the best write at the device | 9.5, 2.3, 22.2 | 130.6, 25.3 |

Beside two readers at 23 Gbps and a light load, the smallest quarter took 3.7 ms before, 2.4 now, and 3.7 if reads do not make way. The reads lost 5%.

The smallest quarter lost 0.5 ms on the device. So bulk now waits for an eighth of the time, and for all of a short coflow's write up to 512 KiB. Those two values were not timed on a quiet machine.

## What failed

- **Strict rank order.** If a worse write waits for any better one, the device idles between that one's requests. The model's mean rose by 7 to 14%. So the two best go.
- **Requests sized by the usual sync.** A sync waits behind the requests, so each grew with the other. They go by the quickest load of the last 5 s.
- **Skipping the syncs in the middle of a coflow,** as an unsafe bound, gained nothing beyond the noise of a busy machine.
- **Credit by rank** changes nothing in the simulator, whose disk frees bytes evenly. A real one frees up to 8 MiB at a time.

The switches of these runs are patches in 15e2c9e4, which 71cc1be7 removes.

## Where the device's time goes

A later round traced the block layer through one calm run at full size, whose mean was 17.7 ms. The device is taken for one server.

| Request | Count | µs each | Busy, ms |
|---|---|---|---|
| Flow bytes, of 1 MiB or more | 2,311 | 450 | 1,040 |
| Fewer flow bytes | 779 | 250 | 198 |
| The journal's frames, and other writes of a block | 932 | 83 | 77 |
| Inodes, and other metadata | 3,830 | 97 | 371 |
| Flushes | 2,609 | 77 | 201 |

**A third of the device's time goes on syncs and records.** Of 2,638 syncs, 789 were the journal's. Hardly any shared a flush.

We had put the higher rate of overwrites down to the device. It is the syncs. A bare program, in Gbps, as medians of four:

| Two writers of 2 MiB | Appends | After `fallocate` | Overwrites |
|---|---|---|---|
| No sync | 32.0 | | 32.6 |
| A sync for every four | 25.7 | 31.5 | 32.9 |
| That, with two of them in each call; four | 33.6; 34.4 | | |
| A sync for each | 24.9 | | 31.1 |

Then real daemons, with a switch for each design, on three seeds. The builds had no LTO, and no bytes were read back. The *tail* is the mean time from a stage's last byte until its sync is reported.

| Design | Means, ms | Smallest quarter | Tail | Requests |
|---|---|---|---|---|
| As it was | 23.5, 22.0, 79.1 | 12.2 | 10.2 | 11,231 |
| No flow bytes are written. **A bound** | 12.5, 14.3, 16.1 | 7.0 | 0.6 | 3,557 |
| Every segment overwrites an old file, as reuse does at best | 16.2, 17.7, 20.1 | 8.5 | 3.9 | 9,958 |
| That, and a sync only flushes. **Unsafe** | 18.8, 17.1, 19.6 | 8.5 | 3.7 | 8,045 |
| No sync in the middle of a coflow. **Unsafe,** and its loads shrank | 25.8, 24.9, 35.3 | 9.0 | 6.8 | 11,583 |
| Two frames in a call | 66.5, 20.1, 94.2 | 15.5 | 16.6 | 9,612 |
| One writer at the device | 19.9, 24.6, 31.1 | 8.7 | 6.4 | 9,644 |
| One for each lane, and two frames in a call | 19.6, 120.9, 26.6 | 15.7 | 11.2 | 8,600 |
| Three writers | 19.6, 22.4, 25.2 | 10.1 | 6.0 | 11,694 |
| Bulk never makes way | 18.5, 21.3, 23.2 | 9.7 | 5.2 | 10,313 |
| Not for records, and small batches gather for longer | 17.4, 18.3, 185.1 | 12.6 | 13.7 | 11,749 |

The switches are a patch in c58614ed, which 4baa8a6b removes. **These means do not rank the designs.** Five runs of appends took three to ten times as long as their neighbours, and the host took time from only one of them. No overwriting run did that. Our guess is that the host was allocating its side of the disk, which frees what the guest discards.

| What follows | Outcome |
|---|---|
| A request may span frames, while it lasts about a millisecond | **Kept,** for the bare program's rate. In that form it has run only in the store alone, on a busy machine, where it changed nothing beyond the noise |
| `fallocate` ahead of a segment | Not built. It saves half a request for each sync on ext4 with no journal, and under a tenth on ext4 with one and on XFS. It would need its own account of room |
| Reusing released segments | They [already are](store-reuse.md), but this case releases nothing. The third row is what that can give |
| Zeros ahead of bulk, while the device is idle | Not built. It doubles what a disk is written, for hosts that release nothing |

## Writes that wait for no sync

Bulk that never made way was among the best rows of both tables above, and we had put that down to noise. So it ran again on eight new seeds, in shuffled order, on a quiet machine. The builds had thin LTO, and no bytes were read back.

| Design | Means of `own-disk`, ms | Median over 495d06da's | Smallest quarter, median |
|---|---|---|---|
| 495d06da | 18.2, 25.3, 20.9, 20.8, 15.3, 20.7, 20.3, 22.9 | | 8.4 |
| As it was | 17.3, 19.0, 19.7, 19.5, 17.9, 21.3, 43.7, 18.9 | 0.95 | 8.5 |
| **No waits for syncs** | 17.2, 16.2, 17.3, 16.4, 16.4, 17.5, 17.8, 18.7 | 0.84 | 7.9 |
| Requests three times as long | 17.8, 16.5, 20.4, 15.8, 14.8, 17.3, 17.5, 19.0 | 0.85 | 7.7 |
| Both | 18.1, 15.6, 18.4, 15.3, 16.4, 19.1, 343.1, 19.7 | 0.90 | 8.1 |
| No waits, and a load is one request | 17.7, 16.8, 18.1, 16.0, 14.6, 17.0, 16.7, 16.4 | 0.82 | 8.0 |

Without the waits it was quicker on all eight seeds, by 13% at the median, and so were its smallest stages on five. The device idles during a wait, and the backlog that this leaves delays short stages too.
**So ranked writes no longer wait for syncs.** Reads and upkeep still do. Longer requests gain about as much alone and little on top, and the model above shows what they cost a slow device, so they were not kept.
A slow device was not timed without the waits. The switches are in `figures/disk-switches.patch`.

## What stands in the way

With no flow bytes written at all, the mean is 14 ms, and the smallest quarter takes 7. The aim of 0.65 of 495d06da's mean is about 15 on a calm machine.
Overwrites leave 3.7 ms more than that bound. This device serves one request at a time, and is no faster than the link, so each of a sync's two or three requests waits behind a millisecond of other bytes.
