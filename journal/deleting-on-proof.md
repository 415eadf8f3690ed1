# Deleting on proof, and living with wrong clocks

## The problem

Naming racks deleted 11 of 40 complete coflows. They were older than the retention time, so their new keepers, whose low-water marks had passed them, answered
blank. The steward took three blanks for expiry, and the receiver took `expired` for a release. Two mistakes were needed, and both are fixed: new keepers no longer have
to remember a register, and absence deletes nothing.

## Every place that deletes saved bytes

| Place | Was | Is |
|---|---|---|
| The steward's `Leave` after a chosen release, or a keeper's last record | Proof | The same |
| A lapsed lease | By the steward's monotonic clock, which runs through a pause and an outage | The steward looks eight times a lease, and starts it afresh if it is late or hears no quorum |
| `Leave` for a draft that was refused, or lost its race | Proof: only its own steward could have written that ticket | The same |
| A member asks for its share and hears `released` | Proof | The same |
| It hears `not_found` | Deleted. Wrong if a quorum has lost the record | Deleted only if it never heard that the ticket was admitted, which it now stores |
| It hears `expired` | Deleted | An inquiry |
| Flows on disk with no member record | Deleted after `host_timeout`, even if no steward could be reached | An inquiry |
| A sender's fingerprints | Dropped on any of those answers | The same. They are no saved bytes, and tallies stand in for them |
| A copy that failed a read, or may be of another version | See [content.md](content.md) | |
| Recovery finds a segment missing or short | Its flows were cut at the gap, so the file's return could not mend them | A whole copy stays until it is replaced, and no verdict is given while it is read again |
| Recovery fails to read a frame | Any I/O error counted as a bad sector, and the frame was freed | Only one that stays while the rest of the file reads |
| A full journal removes emptied segments before its sync | Also those that a compaction had emptied, whose bytes a crash then lost | Only those that discards have emptied |
| A disk returns with bytes that the journal lacks | Freed, if the disks had taken turns | Kept as [spares](several-disks.md#spares) |
| A damaged journal, with no other copy | The segments are scanned again, each up to its first hole or bad header. The rest is freed | The same. To scan on would take a tenant's bytes for a frame's header |

A keeper still drops its copy of a register on a tombstone, or when a quorum under every list is blank. That deletes no bytes. For a live coflow it takes one older than 262,144 releases,
or than 4,096 on a keeper that was replaced, and a whole quorum that missed it or forgot it.

## Proof that outlasts the record

A host that is down for a day comes back with the bytes of coflows whose records are gone. If absence deletes nothing, something else must. Only the last of these was built.

| Option | Why not, or what it costs |
|---|---|
| Keep a record until every receiver has confirmed its deletion | A message and a sync for each receiver of each coflow, and no help for a restored disk |
| Keep it only for receivers that are silent at the release | Misses one that died in the 5 s before |
| Take unanimous absence for proof | Still absence: it deletes exactly when the keepers have been lost |
| Tombstones, bounded by count | 32 bytes each, and no message. Chosen |

At 60,000 coflows an hour a keeper among 4,000 gets 90 an hour, so 262,144 last four months. Past that the bytes stay, listed, until an operator releases them.

An inquiry goes to every host, for two reasons. Flows with no member record have a ticket and no ID, so their keepers are unknown. And a tombstone may be with the keepers of an older list.
Such flows are normal after a power cut, as a frame can reach the disk before its record. None of them was ever reported saved, but a damaged journal leaves the same state, so they wait until every host has answered.

## Clocks

One fast host raised its mark into the future, passed it on to newcomers, and any one blank refused an ID. A mark made of intervals needs no clock, but a
client can date its IDs so that they merge over the next day, and a cluster that was 8 hours fast would lock itself out 8 hours later. Lowering a mark that is ahead of the clock lets a slow clock
erase it. So the mark is left as it is and clamped when it is used, and tombstones cover the IDs that the clamp exposes.

The limit of a day on an ID's lead was checked by the front for every call, so a slow receiver refused reads. Its reason was that such records could not expire. Now they do, so the limit only catches mistakes, and only at admission.

## Records under load

Above `max_coflows`, records used to expire after a minute, which broke the promise of an hour at 28 coflows a second. Now none expires early, and admission is refused at `max_records`. A real daemon grew by 50 MiB for 100,800 released records, and
the default is the old ceiling of 400,000, or 200 MiB. That is 111 coflows a second for six hosts, sustained for an hour, and it grows with the cluster. A cluster that needs more must raise it or shorten the retention, where it used to forget in silence.

## What the soak found

It had missed all this because no coflow lived past the retention time while anything happened. A third of its seeds now have a second act.

With that soak laid over 770b50c, 341 of seeds 0 to 2,999 break a promise, most through clocks. Seeds 232 and 258 are the first fault, with no wrong clock: a second after the
host list changes, a complete coflow answers `expired`, and then cannot be read.
To repeat it, apply 8bf9a6e's changes under `tools` to 770b50c, drop the two calls of `set_lag`, and run `tagflow soak --explain 232`. Today's soak, with absence taken for expiry again
in today's code, breaks 12 of seeds 33,000,000 to 33,002,999.

On the new code it found these, each in about one seed in 1,000 or fewer. The unanswered question has no test of its own.

| Fault | Fix |
|---|---|
| After every host was replaced in turn under a wrong clock, an expired ID was admitted again | The latest tombstones go to new and empty keepers |
| A few hosts grew to many. The added ones heard no old host, made a quorum by themselves, and denied a coflow or admitted it twice. 770b50c has this too | `joins`. The first version took the word of any host that had stopped asking, and the soak then found an old host with an empty disk vouching for the rest |
| Keepers that had missed a coflow and keepers that had forgotten it made a blank quorum, and the one that remembered dropped its copy. The bytes stayed, so it showed as a leftover | A promise is blank only if the ID's tombstone may be gone. Below the mark it is an ordinary vote |
| Among three hosts, an ID from the future kept `handovers_left` above 0 for days | It is not counted |
| A link that started afresh delivered an old question after the latest, which was never answered | A pass answers them all |
| A receiver asked for a flow again before its transport had dropped it, and told the sender that it was saved | It asks afterwards |
| A reader of an unproven flow waited for ever on another copy that had been set aside | That copy is read again |
| With no keeper sure, a term waited for a removed host that a keeper with the old list had named | The term ends, and the next does not ask it |
| A late datagram from an earlier boot shut a link for two ticks, which strain had made half a minute | That wait is by the clock |
| A flow was fetched and rejected for ever, which the soak took for progress, so that seed never ended | The soak counts how often a flow is saved. [content.md](content.md) has the fix |

Two of seeds 0 to 89,999 still broke a promise at 7ce19d4, of which 4133 was a real loss: a wrong replacement deleted the right copy ([content.md](content.md#after-the-verdict)).
In 73235 a read waits for over 10 s after a corrupt disk and a changed source.

Seeds 1,000,000 to 1,199,999 at d610501 broke seven promises. Four were about sources and copies, and these were the others:

| Seed | Fault | Fix |
|---|---|---|
| 1070589 | A keeper dropped its stale copy for a peer's tombstone, with a clock too slow to raise its mark. The peer was removed, and the ID admitted again | It keeps the tombstone |
| 1131212 | A host with an empty disk was handed released records, but not the previous list. It took them for a past, and vouched for added hosts, which denied a coflow | Records count only once it has voted or been accepted, which it stores |
| 1176811 | A detour led into a cut link. The repeats that followed looked like strain, which grew faster than time passed, so the tick that knocks on the direct path never came | Under strain a repeat knocks too |

Seeds 8,000,000 to 8,199,999 at 7d55dd1 broke two:

| Seed | Fault | Fix |
|---|---|---|
| 8146937 | A keeper came back with only a promise, and passed it to each empty disk, where it answered in place of the tombstone. Wrong clocks had kept the mark low, so the ID was admitted again | A tombstone drops any copy |
| 8187785 | A host that was steward of all it may be answered `overloaded` for an expired ID, so its client tried for ever | A keeper with the tombstone lets the call through |

The soak does not pause clients with their hosts, so only a scene shows the lease.

## The rules in detail, in 0.5.0

An expired record leaves a *tombstone*, so that a late retry or a paused steward gets `expired`. A keeper holds 262,144, and drops the oldest if they are in the earliest quarter by date.
It raises its *low-water mark* to each dropped ID's time, and its *floor* to that record's round, and refuses ballots up to the floor for unknown IDs below the mark.

Where the tombstone may be gone too, a promise is *blank*, and counts as unsure. A keeper inherits its mates' blank dates when it takes a place among them.
Blank keepers may have dropped a release, or only missed the coflow. So the answer is `expired` only if no keeper has a value, or a quorum is blank and enough witnesses in it have forgotten nothing.

A blank also rules out going on the word of all keepers. Without enough witnesses the coflow is then *disputed*: it keeps its bytes, and calls answer `unavailable` and name the blank keeper.
Release the coflow, or keep it by giving that host an empty disk.

Wrong clocks must neither expire records early nor lock out IDs:

- A record stays for the retention time by a stored monotonic clock, and longer while its ID is recent by the wall clock.
- The mark never passes a future ID, whose tombstone stays. Once half of the tombstones are such, further ones stay as records, unless they are over a day ahead.
- The mark binds only IDs that are old by the present clock. A keeper is also blank for IDs older than most of its tombstones, but never for one issued in this boot.
- An ID is too old only if half of the promising keepers find it so, and too far ahead only if all and the steward do.
