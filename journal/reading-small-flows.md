# Reading small flows

**Kept: locate a window of flows with one call, copy short runs once into pooled memory, and serve a small load that is in memory on the API's thread.**

## The problem

Reducers took longer to read small flows than the daemons took to move them. Each flow was a call to the control plane, with its own channel and task.
A profile of 16 kB flows also showed an eighth of the time in copies, and as much again in page faults: short runs were joined in a buffer that grew by doubling, and was freed after each load.

## What each step gave

Six daemons and the client shared three Xeon cores of a busy machine, in builds without link-time optimisation. Each cell has three readings of one stage, in ms, and the first is cold.
The steps were timed in pairs, so the second row appears twice.

| | 40,000 of 16 kB, a call for each of 200 reducers | 250,000 of 1 kB, in one call | `read --into`, 1,000 flows |
|---|---|---|---|
| Before | 2,130, 1,839, 1,837 | 1,868, 1,880, 1,728 | 645 |
| One look for a window, pooled joining, and 64 syncs at once | 1,534, 1,068, 999 | 701, 517, 482 | 302 |
| The same again | 1,619, 1,113, 1,073 | 785, 565, 596 | |
| Eight loads for a short read, one lookup for a flow, and no advice for a cached neighbourhood | 1,631, 910, 915 | 741, 469, 479 | |

The changes within a row were not timed apart. Earlier probes gave the look alone a half at 1 kB, and joining alone a seventh at 16 kB.

A look answers only what a locate would answer at once, so it needs no rules of its own. A flow that is unsaved, or whose reading has yet to be recorded, is then located as before.

## What did not help, and what was not built

- **Eight loads for a short read were removed again** (they are in 711633a0). An answer begins once its first load is read, so a lost flow of 1.9 MB ended in a broken body, where it had been refused with `data_lost`.
- **A tiny stage gained nothing** from being served on the API's thread: 3.70 ms against 3.69 until read. Its receiver had not heard the verdict, so the look found nothing readable and only added a round trip.
- **The cold reading of 16 kB flows hardly moved.** They lay in the mappers' order, so the time went on filling the page cache. Only their order on the disk can mend that.
- **`vmsplice` is unsafe.** The socket keeps the pages, and a client that splices them onwards keeps them after the socket is empty. Nothing tells the daemon when a buffer may be used again.
  `sendfile` from a segment has the same fault, now that segments are reused.
- **Large flows still cost 0.8 CPU-s/GB in the daemon** on this machine. The copy into the socket and its pages take a third of that, and the checksum of cold memory a sixth. Less needs memory that is shared with the client.

## Once flows lay in the reducers' order

[Bundles](bundles.md) store 16 mappers' flows in turn. A read in the manifest's order then wanted 1 kB of every 16, and since gaps of 16 kB were read through, it took long direct reads for them.
90 MB of flows cost 1,030 MB from the disk. Three things changed:

1. A call whose reads would be mostly gaps goes through the page cache. Such reads are exact, and pass gaps of only 4 KiB. Any read that is mostly wanted is handed over uncopied, since framing copies short runs anyway.
2. An answer's first four loads end with the flow that takes them past 512 KiB, and the next window is looked for meanwhile. Unlike the eight loads above, that splits no flow, so a lost first flow is still refused outright.
3. A read that finds its neighbourhood cached has the next one read in the background. A lone reader finds none cached, and wastes no more than before.

| One run each, on four busy Xeon cores, ms | 90,000 of 1 kB | A million of 1 kB | 40,000 of 16 kB, a call for each reducer |
|---|---|---|---|
| Before | 1,633 | 3,223 | 945 |
| With 1 and 2, which were not timed apart | 210 | 1,878 | 836, 875 |
| And 3 | | 3,005, beside a build | 685 |

On five quiet Zen 3 cores the three took 399, 2,039 and 719 ms before, and 139, 1,285 and 604 after. Those were two machines, and the later program had other changes too.
So 16 kB flows are read at 8.5 Gbps, where the aim is 10. Each call of 3.2 MB waits for a look, for its first load, and for one thread to copy it all into the socket, while most cores idle.

Two more tries gave little. Starting the writeback of `--into`'s files before their syncs took 98 to 113 ms for 1,000, against 96 to 124 for 64 syncs at once. And a second level of pages in the tables of flows, which
was kept, saves a receiver only about 1 µs of 10 for each of a million flows. Those take 2.95 s until the verdict, where 2 would be needed, and no step has over an eighth of it. Less needs entries for bundles in place of flows.

## Later tries that gained nothing

Each is one reading of the 40,000 flows on five busy Xeon cores, without link-time optimisation. None was kept.

| | ms |
|---|---|
| No change | 1,277, 1,275 |
| Flows of 16 kB go to the socket uncopied | 1,493, 1,125 |
| Every read of under 400 kB goes through the page cache | 1,294 |
| Only reads that are mostly gaps do | 2,072 |
| Every load is of 512 kB; of 256 kB | 1,372; 1,500 |

For `--into` we linked each new file straight to its name, which saves a rename. It took 87, 258, 274 and 376 ms, in turn with 75, 170, 80 and 346. Other programs were using that disk, and we did not trace the spread.

## All of a short answer at once

A trace of those calls showed four loads of 512 kB, and then a fifth with a third of the bytes, which began only when the first had been sent. So each call waited for the disk twice.
An answer of up to 8 MiB is now cut into six loads that grow in size, and all start together. Readers that find their neighbourhood cached have 2 MiB read ahead, in place of 512 KiB.

These are means of 400 calls in ms, on four shared Zen 4 cores and a busy disk. The variants took turns of 25 calls.

| | A call | Its CPU |
|---|---|---|
| 495d06da | 4.69 | 6.5 |
| Before | 4.74 | 6.5 |
| Four loads that hold it all | 4.59 | 6.6 |
| Those, and 2 MiB ahead | 4.28 | 6.5 |
| Eight loads, and 2 MiB ahead. In another run six did as well, for less CPU | 3.68 | 6.8 |
| Eight loads with direct reads; twelve | 5.25; 5.41 | 6.4; 7.2 |

On a quiet machine, 600 calls took 3.28 ms against 495d06da's 4.14 with 32 cores, and 3.16 against 4.12 with five. **That is 1.3 times the rate, where the aim is 1.5.**

What is left is CPU. Filling the page cache takes a fifth of it, the copy out of it a sixth, and the socket a seventh. Direct reads cost as much, presumably since senders' bytes alternate on the disk in runs of about 64 kB.

Huge pages in the cache would help most. In a script, mapping 2 MiB and calling `MADV_HUGEPAGE` and `MADV_POPULATE_READ` filled the cache with 3.2 MB for 0.1 ms of CPU, against 1.25 for advice, and in a third of the time.
We did not keep that. As we recall the kernel's code, a fault that meets a bad sector reads it again while holding the lock on all of the process's maps, so a failing disk could stop every thread. That was not tested.

## Remembering what was read ahead

Each load asked the kernel again whether its neighbourhoods were cached, and woke a thread for stretches that were already on their way. The store now remembers those for 250 ms.
These are 600 calls each, in turn, on 32 virtual EPYC cores that lost some of their time.

| ms | Mean | Median | CPU |
|---|---|---|---|
| 495d06da | 4.13 | 3.90 | 6.25 |
| Before | 3.81 | 3.15 | 6.92 |
| **Remembered** | 3.44 | 3.15 | 6.58 |
| And two stretches ahead; four | 3.44; 3.56 | 3.08; 3.03 | 6.64; 6.88 |
| And eight loads | 3.48 | 3.22 | 6.83 |
| And flows go to the socket uncopied | 3.87 | 3.50 | 6.67 |

**That is 1.2 times the rate, and the aim of 1.5 is still missed.** A call wakes about fifteen threads, and copies its bytes three times in the daemon.
