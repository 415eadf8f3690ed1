# One hung disk blocked all of a tenant's reads

**Found by** tests of the store.

**How it showed.** One of two disks stopped answering. Its readers got nothing, though their sources were intact, and with 12 of them neither did readers of the good disk.

**Cause.** Only flow writes judged a disk, and a read had no deadline. Each stuck read kept one of the tenant's 12 threads.

**Fix.** Every call on a disk passes one wrapper (`watch.rs`), and the disk's state is derived from the calls that are running, so it clears by itself.

- A disk *hangs* if a call has lasted 10 ticks and no write has ended meanwhile. It is then named, and its space does not count.
- Reads are judged by reads alone. A frozen file system can still be read, and used to give `data_lost`.
- A read runs on a thread of the store's (`errand.rs`), and its caller gives up after 10 s in one spot. The first rule, by the disk's oldest read, [was wrong](one-stuck-read-loses-whole-disk.md).
- That starts a refetch. If the source is gone, the daemon answers `unavailable` and not `data_lost` for the first minute: a stall of 15 s used to cost only time.
- A lone disk has nowhere to refetch to, so its reads wait a minute and then give `unavailable`.
- A compaction reads in the same way, and one that hangs on its own disk no longer keeps another from starting.

To time reads out in the API instead would have spared the hand-over, but there are four kinds of caller, each with its own threads.

**Cost.** Each read from a disk, of up to 2 MiB, takes two more wake-ups. Reads from tmpfs and from recent frames take none. The minute's limit on `unavailable` [was wrong](long-hang-gives-data-lost.md).

**Left.** A disk that hung for good [could not be replaced](hung-disk-is-not-replaced.md).

**Tests.** `hung_disk_blocks_all_reads.py`, and `a_disk_that_hangs_holds_no_caller_and_counts_again_once_it_answers`.
