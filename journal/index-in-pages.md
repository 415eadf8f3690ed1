# The index in pages, and who enters a frame in it

**Kept: a flow that is one extent takes a row of 72 bytes in a page, and a write leaves its frames to whoever is at the ledger.**
**The index needs under half the memory. Saving a small flow takes no less CPU than it did.**

## Memory

A receiver of 100,000 flows a second holds tens of millions. The manual gave 130 bytes for each. Measured, they took 193: a box of 144, and a key in a half-empty node.

`measure DIRECTORY small` saves a million flows of 256 bytes to tmpfs, in the order of four senders' bundles, reads them by reducer and releases them.
These are three runs in turn on four busy Zen 4 cores, with no LTO. Some runs also count a journal's draft, so the least memory is the index's.

| For each flow | Bytes | Save, µs of CPU | Read | Release |
|---|---|---|---|---|
| A box for each | 240, 237, 193 | 4.5, 4.6, 4.1 | 1.3, 1.1, 0.6 | 0.8, 0.9, 0.9 |
| **Pages of 32 rows** | **93, 136, 90** | 4.5, 4.3, 4.7 | 0.8, 1.1, 0.8 | **0.5, 0.4, 0.5** |

Callers still see a whole `Flow`, which is made on the stack from the row. Any other flow keeps its box, which now has room for two extents: a burst that ends within a flow leaves two.
Such a flow takes about 270 bytes, as it did.

| Not kept | Why |
|---|---|
| Pages that grow by eight rows, and are cut in halves | The process grew by 175 bytes a flow, against 234 with boxes. We took that for the heap's fragments, and did not check. A run of flows now fills its page, which is never copied again |
| One item for a pair's flows | Bursts of other senders lie between them, and each has its own stamp, so a row would lose only its segment and its key: 16 bytes of 72 |
| Shorter entries in the journal | Encoding is 5% of that program's CPU, and snapshots 12%. All of the store takes 4 µs of the 17 that a flow costs beside its bytes, and no step of it has over an eighth |

## The ledger

Where writes are copies into memory, up to 16 threads make them, and so do the receivers. Each took the ledger to enter its frames. That hold caused 56 to 73% of the sleep at latches in `hundred`, and about a third in `busy-plain`.
At full size a hold lasts 43 µs on average, and half of that time is in holds of over 50 µs, after which waiters sleep.

A write now lists a *landing* and gives its writer back. If the ledger is free it enters all that are listed. If not, only one thread waits, and the others go on receiving and writing.

One program with a switch that has every write wait, though without its writer. It ran on 32 virtual EPYC cores, with no LTO and no bytes read back. The host took time from most runs, which is when holders lose their cores. So only the shares mean much.

| Three seeds each | Asleep at latches, thread-seconds a run | Of that, at the ledger | Mean of the calm runs, ms |
|---|---|---|---|
| `hundred`, every write waits | 16.5 | At least 7.0 | 28.9 |
| `hundred`, landings | 9.0 | Under 0.4 for each holder | 39.0, and 28.9 with the holds timed |
| `busy-plain`, every write waits | 95 | At least 33 | None was calm |
| `busy-plain`, landings | 39 | Under 2 for each holder | 78.5 |

In the calm run whose holds were timed, the threads slept for 0.7 s in all, and under 0.05 at the ledger. **No gain in the mean is shown.** The transport's latch now causes half of the sleep.
A report still waits for a holder that has lost its core. The landings added about 230 lines and deleted 70, and the pages about 400 and 60, with their tests.
