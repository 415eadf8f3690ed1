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

## Before the release of 0.2.0

By then 21 local runs (74fef54 to 5e7327b) and two with power cuts (1cc40cf) had broken no promise. Six things changed afterwards,
and the check's faults and load reached few of them. This time the changes were read first, to aim at them. The rules still come
from the documents alone.

| Change | Why the check would have missed a bug | Added |
|---|---|---|
| Short frames, and a flow's name in three bytes | Datagrams were reordered by 5 ms at most, and only for a few seconds of a run | `--network` for the whole load, an MTU of 1,500, and a delay of up to 600 ms that ends at once, so that new datagrams pass old ones |
| Light coflows pass the disk's backlog | No disk was slower than its link. Only small flows had brief sources, so a refetch hid the loss of a large one | Slow disks, with a kill or a failed sync while the backlog stands. Large flows that end in a brief source. Releases in mid-write |
| Checksums on receipt, and uncopied reads | A bad copy showed only to someone who searched the log. Readers stalled only on an idle host | `copies_stay_sound`, and stalled readers under load |
| Flows are queued a slice at a time | No batch had over 200 flows, and a slice is 512 | `--wide` |
| Strain | No host was ever slow, only stopped. Nothing timed a deadline | Hosts that run a tenth of the time, and `dead_hosts_are_given_up` after the load |
| Racks, clocks, quotas after a restart, the upgrade | Not tried | `--rack-hosts`, clock jumps, a second wave in the quota probe, and `checks.upgrade` |

One rule was too kind. Time under 8% loss counted towards a host's silence, so with a timeout of 4 s it excused `host_lost` for
any host. Loss, delay, slowness and wrong clocks now excuse nothing.

At 67c700a none of this broke a promise: 25 local runs, one on six machines with 21 power cuts, and two upgrades.

### The test of narrow paths

d41c2c4 asks about a path's MTU only while bytes are being repeated, and changed `datagrams_shrink_to_fit_a_path…` in `seal/tests.rs`
to mark its second and third tries as repeats. The sizes, the three tries and both assertions are as before. The test no longer
demands that a narrow path is found with no repeat, so its input is easier. But it sends the same range three times, which the real
sender marks just so, and a path that drops a burst always causes a repeat. For what can happen, it is as strict.

The risk was that small datagrams keep vouching for a path that drops large ones. Real daemons were tried behind a relay that drops
anything over 1,472 or 1,400 bytes, with one flow of 2 or 9.5 kB, 500 of mixed sizes, and 2,000 that fit beside one that does not. None took
more than 0.1 s longer than on a wide path. The two other edits to that file (d71917c, 1c38e27) follow a header's new length and a field's new name.

### The test of disagreement under stale views

7e0005e made `under_limited_multiplexing_stale_views_make_hosts_disagree` sum eight workloads, where it took one. The old form does
fail on that commit's code: 0.065 fresh and 0.058 stale. But it tested luck. Over workloads 1 to 32, stale views gave no more
disagreement on 7 before the commit, and on 5 after it. The sum keeps the comparison and the first workload, and still fails if
`--stale-ms` does nothing, so it is as strict about the mechanism. It is not free of luck either: of four such sums, all have the right
sign now, and three had before.

### What the frozen code showed

All at c7f9269. None gave a wrong byte or a second verdict.

| Finding | Cause | Outcome |
|---|---|---|
| Seed 204 of the check: 57 coflows failed with `no_space`, on a host that had six syncs fail in 33 s | The page said "five failures in a row". The daemon also counts failures that are close together, though writes succeed between them, and that is meant | The page was corrected. The judge allows exactly that, and passes the same record |
| Soak seed 51909: a coflow stood still after the healing | A steward dropped a receiver's request for flows because it held their sender lost. The sender returned before the verdict, and nobody asks again for 30 s or more | Fixed in 111e1bb: before the verdict, the request is queued all the same |
| Soak seed 146552: the same symptom, also at 67c700a | The link repeated a share and an added batch to a receiver that had restarted on an old disk. It asked again for the share's flows, but not for the batch's | Fixed in 111e1bb: it asks for those too |

The first 10,000 seeds show neither stall. They were 2 in 200,000.

Everything was then repeated at a4cd56e, where the 200,000 seeds are clean. Seed 204 failed again, another way. The probe of the deadline
began while host 0 was still resting its disk. The disk mended 10 s later, the host restarted, and as steward it counted the silence afresh: 70.5 s
in all, against 66. The guarantees now say so. The probe waits for a healthy steward, with the same limit, and that seed was run once more: 62.6 s.

On 8 cores, `stalled_senders` stopped at 1 Gbps three times of three, because the first coflow did not have the link to itself beforehand. It
had finished at 67c700a, so this looked like a change in the order. But alternating the two on one machine, the other coflows passed the
tool's threshold in 1 start of 30 with the old code and 2 of 30 with the new, and a run makes 20 starts.

### The last run

At 30aff91 everything ran a third time, and the page of results has those figures. Seed 207 broke `resumes`: a second after the receiver's restart it reported
1,208,651,776 bytes stored for a flow of 1 GiB, which is 0.7 MB past the allowance of an eighth. No byte came twice: it had 514 MB left to save at the last look before the
kill, and received 510 MB after it. The excess is about one segment. The guess is a segment of the previous probe's flow, which had been released and counted as free
but not yet removed when the kill came, so that recovery counted it again. That was not confirmed. The hosts ended empty. The rule is unchanged, and the seed was not run again.

`stalled_senders` stopped at 1 Gbps once more, on 32 cores beside other tests, and finished at the next try.

## Version 0.3.0, at `eec4f6d`

No run showed a wrong byte or a second verdict. The check found two faults of reroutes, both mended: a false `source_changed`, and a false `data_lost`
after a receiver came back with an old disk. Six machines with 77 power cuts were clean at `bbb677e` and `31e0db8`.

Two findings came later:

- **A restarted receiver got saved bytes again.** Send one flow of 1 GiB between two hosts at 25 Gbps, kill the receiver when it reports about 512 MiB saved,
  and start it. In 9 of 9 kills, 141 to 412 MiB of those came again, and `checks.local --link-gbps 25` failed its rule `resumes`. A batch in the store kept the rank
  that its coflow had when its bytes came. Ranks improve as a coflow goes, so behind a standing backlog a flow's newer batches passed its older ones. The bound of 16 passes
  did not hold either: each batch that joined a write, chosen among those of as good a rank, reset the count. A coflow's waiting batches now take its latest rank,
  and each counts its own passes. Three kills then resent nothing. The store's tests had given every flow one rank for life.
- **`saved_stays_readable` was stricter than guarantees.md**, where both ends had lost a flow's digest and a sibling flow's source was gone. It took
  three hosts that lose their disks at once. The [system now meets it](source-sums.md), and the rule excuses only a flow's own source, not its sender's others.

## Figures of 0.2.0

### The independent check

```sh
python3 -m checks.local target/release/tagflow --record run.jsonl --seconds 90 --seed 210 --set link.realtime=false \
    --hosts 6 --clients 16 --link-gbps 25 --bulk 3 --wide 0.5 --host-timeout 4 \
    --network='--loss=1% --duplicate=5% --reorder=10% --corrupt=0.2%'
```

[checks/](../checks/README.md) judges what clients sent and got back against the documents, and shares no code with the
product. That is one of ten runs, which also cover 2 to 12 hosts, racks, the three policies, an MTU of 1,500 and slow disks. Five had
those network faults throughout. Two or three shared a machine, so the fast links were not full.

| | Links of 0.1 to 1 Gbps | Links of 5 to 25 Gbps |
|---|---|---|
| Runs with no finding | 5 of 5 | 4 of 5 |
| Coflows, calls | 4,869, 118,010 | 4,330, 81,382 |
| Read back and compared | 518,071 flows, 21 GB | 449,388 flows, 77 GB |
| Hosts killed, paused, starved, cut off | 85, 79, 53, 17 | 81, 45, 22, 9 |
| Failed syncs, slowed disks | 36, 21 | 64, 23 |
| Empty, old, corrupt disks | 15, 4, 5 | 10, 4, 0 |

The [finding](independent-check.md#the-last-run) was in a count of stored bytes, and no byte was wrong or lost.
The judge catches every falsification that `checks.doctor` makes of a record.

### Power cuts on separate machines

The [same check](../checks/README.md#on-separate-machines) ran for 170 s with 32 clients against six
two-core machines, each set to 25 Gbps and two lanes. A power cut kills the daemon and drops
what it has not synced. It spares `O_DIRECT` writes and tears no block, so four hosts had
`direct_io = false`. The sources of about a quarter of the coflows are emptied after 4 s, so that no
refetch can hide a loss.

| Faults | Coflows | Read back | Promises broken |
|---|---|---|---|
| Power cut to one host 3 times and to all 3 times, a partition, a one-way partition, a pause, and 66 s of 1% loss, 3% duplication and 5% reordering | 2,712 | 12.7 GB | None |

### The upgrade from 0.1.0

In two runs of [`checks.upgrade`](../checks/README.md#across-an-upgrade), 0.1.0 left 93 coflows on six hosts,
and was killed with six large ones partly saved. All kept their tickets and verdicts,
the unfinished ones completed, and the 3.4 GB read back were right.
