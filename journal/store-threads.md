# The store's threads

## The problem

At 25 Gbps the store was part of a convoy. An append took the queue's lock under the engine's, and that lock was handed to a
worker that had been woken under it: 7,470 times in a run, for 137 us each. Frames were indexed strictly in the order of their
numbers, so one writer that lost its core stopped every report, and then the link: holding only the store's threads took
the mean stage from 48 to 74 ms. A record's sync of 10 us took 196, by way of the journal's thread.

## What changed

`04b9550` has the first four, and `aaa228f` the last two.

| Change | Why it is safe |
|---|---|
| Frames are indexed and reported as their syncs end, in any order | The order served only deletions. A deletion now stays on record until every piece below its number is indexed, and the journal carries that floor. Frames did not change. |
| An append only notes its *era*, the count of discards before it. Placing, summing and copying happen when its result is dropped, on any thread | Each discard links an era to the next, so a late piece can see what it missed. Covered pieces are cut out before the write. Links that no piece holds free themselves. |
| Locks spin 20 us, are never handed to a sleeper, and are let go before any wake-up. A job is taken only by a running thread, and a second is called if the first has not come in 200 us | |
| A piece waits only for records of its own coflow | A keeper's votes say nothing of what its host receives. An unknown key still holds back everything. The simulator's disk does the same, so the soak checks it. |
| Snapshots, large discards and compactions go in steps of 512 items | A snapshot that is taken in steps is followed by all changes since its first, and each change can be applied twice. |
| On tmpfs, the caller makes a short commit or write itself | Memory cannot hang. A device can, so its syncs always go to a thread. |

We considered a counter of open appends in place of the links. It never reaches zero under load, and a timeout is wrong for
a thread that has lost its core.

## Figures

`cargo run --release -p tagflow-store --example measure -- /dev/shm`, on 8-core virtual machines. Ranges of two to six runs, in turn.

| | Before | After |
|---|---|---|
| A record, p50 | 0.14 to 0.22 ms | 0.04 to 0.05 |
| A flow of 50 kB, p50 | 0.14 to 0.26 ms | 0.09 to 0.11 |
| Longest wait of another coflow beside snapshots of 250,000 flows | 108 to 152 ms | 5, and 8 to 17 on a crowded machine |
| The same when they are released | 38 to 49 ms | 9 to 80 |
| CPU-s/GB on tmpfs, 32 senders | 0.98 to 1.04 | 1.00 to 1.16 |
| CPU-s/GB on ext4, 32 senders | 0.28 to 0.35 | 0.45 to 0.52 |

With real daemons on `tiny`, writing on the caller's thread took the mean from 4.6 to 3.4 ms and from 6.2 to 3.9, with a fifth
less CPU. A third pair, on a disturbed machine, gave 18.0 and 15.9.

So the store costs more CPU than it did, not less: about 0.1 s/GB on tmpfs and 0.15 on ext4. It writes smaller frames, and
each has its own wake-ups. The first version cost 1.2 to 1.4 on tmpfs, with batches due at a quarter of a load. Loads of 2 ms brought
ext4 back to 0.33 to 0.39, but every sync of a stage waits behind a load.

The first version of the steps was worse than none: each commit
started another sweeper, and dozens fought over the lock.

## Beside a million flows

Links stood still for 250 ms when such a coflow was released, and the guess was that freeing it held the ledger. Logging each long wait for a latch, with its holder, showed
three other causes. The figures are the longest wait of a small write in `measure /dev/shm many`.

| Cause | Change | Before | After |
|---|---|---|---|
| A snapshot let go of the ledger between steps, but kept the journal. No record was synced meanwhile, nor any piece that awaits one. With 16 MiB of changes it also started again, without pauses | A large snapshot is a *draft*: all but its first block is written to the spare file beside the commits. One commit adds the changes since, and the header | 700 to 1,150 ms | 13 to 37 |
| glibc keeps small freed blocks apart, and merges all of them in some later call | The daemon turns that off (`M_MXFAST`) | 20 ms | 6 |
| A load of tiny flows was indexed in one hold | A batch has at most 512 pieces | Holds of 110 ms | Not measured |

The first row's test also queues 400 deletions for each write, and what is left there is applying them. A draft's header cannot come first, because recovery takes the newest
sound snapshot, and would lose the commits that went on in the other file. A start, and a journal that has failed, still write their snapshot at once.

The store's lock and the daemon's latch were twins, but the store's slept in a futex, and a turn took it to poll. There is now one type, and a poll that finds it taken
leaves the news to the holder's next notice.

## What tmpfs costs, and huge pages

Nearly all of the store's time on tmpfs is the kernel's. CPU-seconds a GiB in a small program, with warm memory:

| Way to write | Write | Free |
|---|---|---|
| `pwrite` | 0.58 to 0.65 | 0.23 to 0.29 |
| `fallocate` first | about the same | the same |
| Through a map | 1.1 to 1.3 | 0.2 |
| Over pages that the file already has | 0.22 to 0.27 | |
| Into huge pages, from `MADV_COLLAPSE` | 0.16 to 0.42 | 0.01 |

Reusing segments helps only once coflows are released whole, and no disk gains from it. Huge pages were built (`aaa228f`), and
removed (`437275c`). In the store they cut writes to 0.6 to 1.0 s/GB, and reads from 0.42 to 0.15. But two real hosts at 25 Gbps got slower:

| Mean stage, ms, in three runs | Small pages | Huge pages |
|---|---|---|
| Calm | 11.0, 10.1, 12.6 | 10.8, 12.6, 13.5 |
| Cores stolen for 7.5% of the time | 14.5, 13.5, 20.1 | 17.3, 32.0, 20.8 |

Our guess is that a collapse drains every core's page lists, and so waits for the core that is away.

A second try collapsed each segment's pages ahead of its writes, in a job of its own (`42ca001`, removed in `a72a228`). A small program fell from 0.8 to 0.3 s/GB, but four daemons on Zen 3 saved only 4% of their CPU.
Their mean rose from 41 to 52 ms, and with stolen cores from 48 to 98. No disk would gain from it, so we stopped.

## The store's share of `fast`

Samples of two daemons at 25 Gbps on Zen 5, in percent of their 2.9 CPU-s/GB:

| In the store's threads | | In the receivers | |
|---|---|---|---|
| tmpfs: taking, charging and listing pages | 20.9 | Digest | 2.0 |
| tmpfs: the copy | 5.7 | Copy into the batch | 1.6 |
| Sleeping and waking | 2.5 | CRC | 1.0 |
| The store's own code, and the allocator | 4.4 | The allocator, its faults and copies | 3.2 |

A small program that only writes a warm buffer to new tmpfs pages takes 0.45 to 0.63 s/GB, and TCP's receivers pay that too. From a batch that has left the cache it takes 0.1 to 0.2 more. The
three passes over a piece take 0.13, and each finds it in the core's cache, so we did not fuse them. The roofline is thus about 0.6 to 0.75 s/GB, against 1.2. With `O_DIRECT` there is only one copy and no page.

Four changes were compared by switches in one binary, on `fast` for 4 s with seed 1, on 32 Zen 3 cores. Cubic took 67 ms at 1.40 CPU-s/GB.
The fresh machine's first run of Tagflow (141 ms) and first two of cubic are left out.

| | Mean, ms | CPU-s/GB |
|---|---|---|
| Each cut of a digest's block in two zeroed blocks of memory, as before | 43.5, 45.6 | 2.94, 2.99 |
| **Cuts put together in their batch** | 43.8, 43.0, 43.5 | 2.94, 2.92, 2.85 |
| That, and an ordinary copy into the batch | 44.1, 47.5, 47.9 | 3.03, 3.13, 3.17 |
| That copy, and whoever fills a batch writes it, with loads of 0.5 ms | 47.9, 47.6 | 2.75, 2.78 |
| Loads of 2 ms, and shorter ones towards a flow's end | 44.0, 43.8, 44.1 | 2.85, 2.86, 2.93 |

Only the first change was kept. On Zen 5 the ordinary copy had saved 5%, so one machine would have misled us. A receiver that writes saves the wake-up and the cold copy, but leaves its
socket for 0.3 ms at a time, and only memory could be written so. Reusing segments would spare the pages, but the yardstick releases nothing while it runs, and huge pages help only tmpfs.

From a flow's last byte to its report takes 0.85 to 1.0 ms in `measure /dev/shm paced`. Shorter batches towards the end saved 0.1 ms. Loads of
0.5 ms saved 0.2 ms, for 15% more of the store's CPU. Neither was kept.

## Mutations

Of 20 on the new code, 12 failed the tests at once. Seven more do since `ead710a`. The last keeps a failed segment open, which the
mend that follows closes anyway. One test seemed to catch three of them, and was only flaky.
