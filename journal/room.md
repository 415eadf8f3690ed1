# Who gets disk space, and what a host does when its disk fails

## Room

Version 0.1.0 counted an undeclared flow when it was saved. By then it had taken the room: a tenant
with a quota of 1 MiB stored 200 MiB, and a coflow with 120 of 200 MiB reserved failed while an
undeclared one completed. A large flow's written part also stayed in its reservation until the flow
ended, so it counted twice.

The first offer carries a flow's exact length, so that is where room is now asked for. The transport
only holds back flows past an allowance, and control raises the allowance in the same turn. A held
flow is answered `Queued` and not `Later`, so no retry timer stands between room and its first grant.

That alone does not help a crowd. With first come, first served, 24 coflows each get a few flows
in, and none finishes. Evicting was ruled out: the saved flows of a failed coflow may have been read
already, and only a release deletes them. So each coflow claims what its offers suggest (the mean so
far, times the flows to come), and younger ones wait behind the claims. A claim too large to meet is
ignored, or one giant first flow would stop every other coflow on an empty disk.

Six daemons on loopback; 24 undeclared coflows of 16 MiB, in 16 flows from four senders, submitted at
once to one receiver with `max_bytes` of 86 MiB. Flow sizes are log-normal. One run each:

| Sigma | Clients release | Complete, 0.1.0 | Complete, now |
|---|---|---|---|
| 0, 1, 1, 2 | never | 0, 0, 0, 0 | 5, 4, 5, 5 |
| 0, 1, 2 | at the verdict | 0, 0, 0 | 24, 24, 24 |

The run with four shows that a forecast is not a reservation. The price of the wait is that the other
19 hear `no_space` after 10 s, where they used to after 1 s.

At first reservations were not stored, because a member gets its share again after a restart, and
undeclared flows waited about a second for those shares. That was wrong: declared coflows did not wait,
and 4 of 150 replays under faults passed a quota. The checker was widened to excuse it, which hid the
fault. Now the tenant and the reservation are stored, and the checker excuses only a disk that lost
synced data.

The record alone is not enough, since a sync of it would slow every stage, and without one a flow can
be durable before it. Holding back all room until every steward has spoken would let one dead steward
stop a host. So flows of no known tenant count against every quota, and only a coflow that would not
fit beside them waits. It is not failed yet, as they may be another tenant's, or released. My
first version waited until they were deleted, a host timeout later, and one soak seed in 20,000 found a
coflow stuck behind flows that no one would claim. The wait now ends 5 s after the boot, in a failure
that says to retry: letting the coflow through would pass the quota if the steward were only slow.

## How much to leave free

Filling a disk to its last 8 MiB killed a Spark job that shared it. A tenth of the file system is what
YARN and Kubernetes want free, but that rule would refuse all work on a disk that others have 91%
filled, and several daemons could not put 30 GB in a 32 GB tmpfs. So it is a tenth of what the store
could have had, its own bytes and the free ones. This does not change as the store writes, so a
promise made at admission stays good. The figure is a judgement, and was not tuned by measurement.

An idle store has no timer, so its last word on free space could be hours old. The engine now asks
again when it wakes, at most once a second.

## The reserve

One figure answered two questions: what may be promised, and whether what was promised can still be written. Once all room is promised, any padding takes the first to 0,
and at 0 every unfinished coflow failed. Of 40 admitted coflows of 100 bytes, 13 completed.

A trial counted small padding as free, by lending it the compactions' reserve, and completed 40 of 40. It was not kept. It offered that room to new coflows too,
it left a file system without `max_bytes` as it was, and it did not cover headers, which under a cap come out of the same reserve.

The store now gives two figures. Promises are made from the free space, and coflows fail only when free space and reserve together are used up or far short.
Under a cap the reserve is what was already left to compactions. On a file system it is 1 MiB of what is kept free, four times the padding at which a compaction starts.
It is small so that a neighbour which fills the disk still stops the host's writes at once.

While writing the removal of disks, a test showed that a move counted as about to be given back before it had taken anything. On a file system that overstated the room by up to a segment.
Only what has been copied counts now.

## Padding in a segment that cannot be moved

The test of padding failed once in some dozens of runs: after 289 tiny flows on a full file system of 64 MiB, the other 412 got `no_space`. Listing the files showed why. The tiny flows were appended to the segment of
57 MB that had filled the disk. No compaction has room to move that, so up to 1/64 of it was padding that came out of the reserve for good. In a passing run that took 572 of the 1,024 KiB.
A segment of 128 MiB can take all of it. A larger reserve would have to grow with the number of open segments, so a segment is now closed at a quarter of the free space.

## Room after the verdict

A complete coflow could overfill a disk in two ways. Its share brought its reservation back, unvetted, since a verdict cannot be refused. And a lost copy kept its room, although that had gone with the disk.
To vet the share would have refused all of a coflow whose one wanted flow fits. So the verdict ends the reservation, a lost copy gives its room back, and each flow asks again when it is offered.

The transport credits all of a coflow's held flows or none. Rather than teach it to choose, control gives up on those that do not fit, as it already did for doubted ones.
Flows that nobody reads can still take the last room before a reader comes: their lengths are not known until they are offered.

The quota still does not apply to such a flow. The tenant was within it when the coflow completed, and the loss is the host's fault.

## A disk that cannot be written

Recovering after each failed write made a host that was never silent and never of use: a 20 MiB flow
was sent 1,893 MiB in 40 s with no verdict, and `/healthz` said 200.

Exiting was rejected, because the saved flows are still readable and the host still keeps verdicts.
Failing at the first error was too, because a fault may cost time but should not cost a coflow. There
are three cases, and each ends within about a host timeout:

- Segments fail. The host boots with no write buffer, and tells control why.
- The journal fails. A host that cannot record anything must not vote, so a boot after a failure syncs
  the journal before it speaks, and peers give it up as they do a dead one.
- Writes hang. No reboot is possible, as that waits for them, so the host only tells control.

## Random faults that reach all this

The seeded faults on real processes never changed a source, because all stages share one file, and
never met a quota. Giving stages their own files would have cost the replay its speed, so separate
clients do it beside them, in the same history. To see that the checkers would notice, three bugs were
planted in one build: no quota on offers, no check of a source's block sums, and no check of a
caller's tenant. Four seeds gave 97 breaches of the quota, 5 reads of mixed bytes, and over 50
coflows that a stranger had released.

Writing the quota's checker found a hole before any run did. A share that comes from a second steward
may not be refused, so it was never held to the quota. It now fails its coflow instead.

On code that could not yet send a touched source again, 8 of 40 seeds reported `data_lost`, and the
same 40 passed once it could. An earlier 40 had missed it, because the client kept every file mapped
for writing, which sent all of them down the checksummed path.

## The rules in detail, in 0.5.0

No flow gets credit before its whole length has room, on the disk and in its tenant's quota. The room
is the lesser of two amounts, less 1/64 for headers and padding, less what is promised and not yet
written:

- what `storage.max_bytes` leaves, which counts segments and not the journal. The last 1/64 of it, or 128 MiB if that is less, is left to compactions;
- what the working disks' file systems have free, each less `storage.keep_free_bytes`. On tmpfs, flows also take no more than the daemon's control group or machine
  had for memory at the start, less 1.25 GiB or a half, whichever is smaller.

By default the store keeps free a tenth of what it could have taken: its own bytes and the free ones.
That is never less than 1 GiB, or 1/32 of a file system under 32 GiB, or 8 MiB for the journal, less up to 4 MiB that it has grown by.

What is left to compactions, and 1 MiB of what each file system keeps free, is a *reserve* that is never promised. Padding draws on it, so a coflow that has
its room completes although the host shows none free. When the reserve runs low, writes wait for a compaction.

| Bytes | Get their room | If there is none |
|---|---|---|
| Declared | At admission | The coflow is refused, or fails if the receiver was out of reach then. |
| Undeclared, or past what was declared | When each flow is offered, with no extra round trip | The flow waits up to 10 s for a release. Then its coflow fails. |

An entry with its own `bytes` has that room to itself, and a batch's other entries share theirs. What a batch does not use is given back once
all its flows are saved. Tiny flows also reserve 80 bytes each of the disk, where the 1/64 is less. A failed coflow is charged for what it had received.

A coflow that alone exceeds the quota or the whole disk does not wait, and is not told to retry.

A receiver expects a coflow's unoffered flows to be like its offered ones, and younger undeclared
coflows must leave that much. So when more of them arrive than fit, the oldest finish. This is a
forecast: only declared sizes guarantee room.

A host stores each coflow's tenant and reservation, so both count from the moment that it restarts. It
waits for no sync of them, and 0.1.0 did not store them. Flows that it finds without them count against
every quota until their steward names the tenant, for at most the host timeout. A coflow that may not
fit beside them waits until 5 s after the restart, and is then refused with `over_quota` and a time to retry, or fails with it if it had been admitted.
A reservation that was lost is made again, or its coflow fails.

A reservation ends with the verdict. A flow that is lost after that, as with an old, empty or damaged disk, needs room on the disk before it is fetched again,
and takes none that another coflow was promised. If only some of those on offer fit, the ones that readers wait for go first, and then the shortest. They are fetched even
if newer coflows have taken the tenant's quota. While a flow has no room to be fetched, a read of it gives `unavailable` and the cause. Bytes that [are not the verdict's](../docs/sources.md#after-the-verdict) are never sent, so they need none.

If another program takes promised space, coflows fail after 2 s until the rest fit: undeclared before
declared, and young before old. With no room or reserve left for that long, every unfinished one fails.
