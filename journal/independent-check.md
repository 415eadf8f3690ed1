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

## Version 0.2.0

The transport, the daemon's threads, leases, room and reads had all changed. The check was again brought up to date from
the documents, and broke no promise in any run. Only one rule had to change its demand: a 429 used to need a retry
hint, and now must lack one if the coflow can never fit.

**Reaching the threads.** At 100 Mbps one thread moves all of a host's bytes, so the old runs could not touch the lanes or
the concurrent copies into the store. Raising the rate was not enough: the usual coflows end in milliseconds, and faults
fell between them. With `--bulk 1`, 2 of 16 kills met a coflow of over 20 MB on a killed host. With `--bulk 10`, 13 of 21 did.

**A refetch hides a bad copy too.** If two threads wrote over each other, the read would fail its checksum, fetch the
flow again and give the right bytes. Large flows have lasting sources, so the judge would see nothing. `--keep-disks`
takes away every fair cause of a refetch, and the logs must then show none. They showed none, though reads raced releases, so that
misleading warning did not come back either.

**The resume probe.** On a fast link a flow of 32 MiB is over before the kill. The flow now grows to 1 GiB, and the
allowance is an eighth of it, which is the old 4 MiB at 100 Mbps. At 5 to 25 Gbps, up to 38 MiB came beyond what was left.

**CRC-32C in Python.** The library has none, and the check takes no dependency. Folding big integers does 4 MiB in 63 ms.

**A wrong guess.** The first client read an error frame's JSON straight after 16 bytes. With `checksums` the header has 20,
also before an error. The API's page now says so.

### The tests that changed

Each existing test that changed since 0.1.0 in the control plane, the transport, sealing and the soak was compared with its old form.

| Test | Judgement |
|---|---|
| Order beats fair sharing (`sim/src/stages`) | Weakened to "under 1.05 times". The strict form holds, and is back. No drops are still demanded on the old workload. The added one, with 8 times the bytes, is exempt, and does drop: 359 datagrams, and 190 under `fair`. |
| Undeclared bytes and quotas | Moved to `room.rs`, and stricter: it also bounds what is stored. |
| Two lease tests | They now set `complete_lease`, with the same assertions. `leases.rs` covers the new default. |
| The soak | More faults: cut links, racks and careless rollouts. But it always sets `complete_lease`, so never runs the default. And it records a cut link as a partition, which excuses `host_lost` for any host meanwhile. |
| Fuzzing, transport, sealing, paths, membership | Follow the new interfaces, with the same assertions, limits and seeds. |
