# A map that no lease shows can be rewritten between batches

**Found by** tests of the fixes to sources. **Fixed** since, by [one check after the last batch](../shared-files.md). This is how it stood before. 0.3.0 does it too.

**How it shows.** As [with a map that is seen](mapped-file-rewritten-between-batches.md), but the daemon has no lease, or the file is on overlayfs. The coflow completes with 1 MiB of each version. Each flow has the bytes that its own call named.

**Cause.** `Pinned::state` reports only a writer that a lease has shown, and a store to a dirty page moves no time.

**Why it stays.** To the daemon this file looks just like a finished, closed one. These were weighed from the code, and none was built:

| Way | Why not |
|---|---|
| Count `hides_writers` as a writer | Every batch from a closed file would have all earlier ones [read again](preallocated-spill-is-read-quadratically.md), on every daemon without leases and on overlayfs and NFS. A file of 10 GiB in 1,000 batches would cost 5 TiB of reading or more, with no way to avoid it. Those programs work in 0.3.0 |
| One check at the seal | Senders do not hear of the seal, and one that has finished may die |
| Check only at batches 2, 4, 8 and so on | It would pass the script, and miss a rewrite after the last check |
| Write the file back at each batch, so that the next store faults and moves its time | It forces every such source to disk during its call, and does nothing on tmpfs or ramfs. It is the one to try next |

**Test.** `hidden_map_rewritten_between_batches.py`.
