# Checking the promises from outside

The simulator's checkers and the replay share a history format, and a reading of the promises, with
the code that they test. `checks/` was written without reading any of that code: from the promises
and the user documents, through the HTTP API alone. Current results are in
[docs/performance/faults.md](../docs/performance/faults.md).

## A refetch hides a loss

The obvious check is to read every flow after the verdict and compare hashes. It proves little here,
because a receiver that has lost a flow quietly fetches it again. A daemon that never synced would
pass. Three ways to take the source away were considered:

| Way | Why, or why not |
|---|---|
| The client deletes the source after the verdict | The client cannot reach the sender's files on another machine. |
| Sources are deleted on a timetable | A daemon may hold the file open, and a late source that is gone is awaited for ever. |
| Sources are emptied on a timetable | Chosen. `brief-T` lives for 4 s, and its name tells the judge whether a failure was fair. |

To test the test, six machines ran with `fsync` and `fdatasync` replaced by no-ops (`LD_PRELOAD`),
and one had its power cut once. The judge found 36 of 460 coflows with a saved flow that could no
longer be read. The machines' power cut spares `O_DIRECT` writes even if they are not synced, so
four of the six hosts run with `direct_io = false`.

## What it found

No run gave a wrong byte, a second verdict or a second ticket. What it did find lay between the code
and the documents' sentences.

| Finding | How it showed | Outcome |
|---|---|---|
| `data_lost` for bytes that were not lost | A receiver lost its disk while the sender was silent past `host_timeout`. The read said 410, and succeeded 3 s after the sender returned. It showed in 8 of the 11 runs with a 4 s timeout. | The read now gives `host_lost`. The check repeats it, and demands the bytes. |
| A lease ran short | One coflow in 39,000. A steward that was cut off kept answering its owner, while a keeper took over and let the lease end. | A decided coflow's steward now confirms its term before it answers. |
| A coflow that could not fit blocked a host | One coflow failed with "room for 0 bytes" on a disk with 23 GB free. By hand: a share that came from a new steward was reserved without a check of the space. | Such a share now fails with `no_space`, and frees its reserve. |
| Four untrue sentences | Tried by hand: an old ID is not always `expired`, `unavailable` also has a retry hint, releasing an unknown ID does not bar it, and a release does not reach a host that is cut off. | Reworded. |

## Wrong guesses

- **The lease.** Six scripted cases with restarts, pauses and a short cut, 1,200 coflows in all,
  showed nothing. The script that printed the record had left out the long partition that mattered.
  With that, one coflow and one `partition` command showed it every time.
- **`released` is not a verdict.** The first rule demanded that no host says `released: false` once
  a release has returned. A host that is cut off does, and no promise forbids it. The rule now
  allows a lag during a fault and for 10 s after it.
- **Stored twice.** The first probe of P3 saw 68 MB stored for a flow of 34 MB. Half was the
  previous probe's flow, released but not yet reclaimed. It now compares with the amount at the start.
- **A checksum failure after a power cut.** One host logged one, 4 s after its restart, which looked
  like a synced write lost and then hidden by a refetch. But two reads there were racing their
  coflows' release at that moment. Two controls settled it. With no read racing a release, 82 power
  cuts of a host logged no refetch. With the races and no fault at all, 100 s of load logged two
  checksum failures and 46 copies as gone. The answers are right, but the warning still misleads.
