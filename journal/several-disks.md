# Several disks

## The problem

One disk does not take 25 Gbps, and hosts have several. A slow one must get less, and a dead one must cost only its own flows, with no restart.
The store had one directory, one queue, and one answer to a failed write: boot the host anew.

## Where a flow's bytes go

| Option | Against it |
|---|---|
| Each flow on one disk | The link serves one flow at a time when it can, so three of four disks would idle. To avoid that, credit would have to know each flow's disk. |
| Each frame on any free disk | Fastest, and needs no estimate. But a dead disk then takes a part of nearly every flow. |
| A home for each flow, and any free disk takes what the home is too busy for | Chosen. |

Only the last was built, in `04b9550`. While the disks keep up, a flow stays on one. While they are the limit, large flows are spread over all, and
a death takes a part of each. See [Salvage](#salvage).

Taking work when free gives a slow disk its fair part, but a stage then waits for that disk's one write. So a disk under a quarter of the fastest
takes a batch only once the batch has waited as long as that write would last, and a sample after 50 such writes' time, or 5 s. With
samples only every 5 s, as in the runs below, one late thread could mark a good disk slow for that long. A pause of 0.1 s in a disk's only timed write still did, so a write
under a quarter of the known rate is now followed by a sample at once. A disk that is really slow pays a write or two for that. The figures below are from before it.

## Where the journal goes

With one journal, its disk's death loses every flow's index. Moving it on failure is easy, since all of it is in memory, but does not help if the disk dies
with the power. Syncing every copy makes each record wait for the slowest. So every disk has a copy, one is synced, and the rest follow within a second.
After 3 ms the next is tried too, and leads from then on, which covers a slow disk, a hung one and a late thread alike. A start that lacks the latest
copy is a start from a disk one second old, which the protocol already allows.

Copies are compared by a count that leaps at each start, and not by a clock. A random lineage keeps one store's journal from
claiming another's segments, which it would then remove.

## An empty mount point

At a start it looked like a new disk, so the system disk took its place and its flows. To refuse every empty directory would stop a host whose disk was
replaced, and to ask for a flag would make each replacement a manual step. A device's number or a file system's ID changes with a replacement too.
What differs is whether anything is mounted. So each directory remembers the mount points of all, and fstab speaks for a host with one disk, or with none mounted.
Bind mounts were left out at first, since they need not show as another device. A bind is now made if its point and its source are one inode, and then the
question is asked of its source. For disks that fstab does not list, the service's state directory remembers. A container has neither.

## Frames that no journal has heard of

A piece is reported when its frame is synced, and the index follows within a second. Recovery reads the segments' ends for the rest, and then
raises the number below which every piece counts as indexed. A start without one disk raised it too. When the disk returned, its last frames
looked like second writes of old loads, and were freed. The same start dropped the flow's pieces on the other disks, as lying beyond a gap.
`tests/store/missing.rs` showed both.

| Option | Verdict |
|---|---|
| Report a flow only once another disk has its index | A second sync on every stage, behind another disk's writes, for a double fault |
| Never raise that number while a disk is missing | Every deletion would stay on record for ever if the disk is dead |
| Note the segments that could not be read, each with its end and the number at that time | Chosen |

Only the discards of single copies are remembered against those frames, and only while their coflow lives. A released coflow's frames may return, as with an old disk,
and the owner's inquiry deletes them. A disk that returns to a running store keeps such segments whole until the next start.

Reading that code showed a second window. Space was freed once one copy of the journal allowed it, so a start from another copy could point at a segment that a compaction had emptied.
Freeing now waits for every copy that works, which costs each disk a sync for each release.

## Spares

The owner takes a flow whose end is unheard for unfinished, and fetches it again under the same key. That lost a confirmed flow in three ways, if the source went and the disk came back.
A start that lay on the missing disk was dropped at the first new piece. A start on another disk was discarded when the sender offered a stamp that could not be joined.
And a flow that was all unheard was passed over, because another version had its key. A disk that returned to a running daemon also left readers with `data_lost` until a restart.

| Option | Verdict |
|---|---|
| Do not drop the start | Mends one of the three, and leaves two versions under one key |
| Fetch under the next copy number after such a start | The control plane would have to keep unfinished copies that it cannot use, across boots |
| Move the old bytes aside when they are displaced | A move cannot be replayed over a snapshot that is taken in steps, and each write would have to check for it |
| At such a start, share each unfinished flow's extents with a hidden copy, which gets the unheard frames | Chosen |

Only the last was built. A spare is an ordinary flow with a copy number from 128 up, so the format is the same, and writes and discards know nothing of it. Once whole it is an
earlier copy like any other, which the control plane already judges beside a replacement. That also lets a running daemon take it, with no race against the key that the transport is writing.
An unfinished spare goes with its coflow, or at a start that finds its flow replaced.

A discard of a flow's own key no longer bars its unheard frames from the spare. The owner never saw those bytes, so it cannot have judged them. A flow has one spare, from the first start
that lacked a disk. So a refetch that ends in the last second before a second crash, on a second disk that then goes missing, has no spare of its own. The simulator has one disk, so the soak reaches none of this.

## No boot after a failed write

A load stays in memory until it is synced, so it can go to another disk. The same works with one disk, once a trial write succeeds. That made the
engine's second boot needless, and it is gone. Reads now go on through any failure to write, also from a read-only disk. A host that cannot
write its journal used to fall silent. It now fails its coflows with the cause, as one whose writes hang always did.

## How much a disk is given

A sync waits behind whatever its disk has been given, and frames of 2 MiB are 34 ms of a disk at 62 MB/s. A load is now a millisecond of a writer.
That alone would shrink without end on a device with a fixed delay, so it is also at least twelve of the disk's quicker syncs. The very quickest was a bad guide on ext4,
because it had shared another file's commit: loads were 2 to 3 MiB where they are now 6, at 0.5 to 0.6 CPU-s/GB against 0.4 to 0.5.

On slow-disk, where writes are copies, two writers were too few. Mean stage time in ms, on two machines, in turn:

| Writers | First | Second |
|---|---|---|
| 2 | 67, 67 | 73, 68, 69 |
| 3 | 60, 60 | 66, 64, 61 |
| **4** | 60, 60 | 62, 61 |

One more run with two is left out: its machine had two thirds of its time stolen.

## Figures

Real daemons at `55cf6b0`, on 8 cores and loopback. Four clients keep coflows of 1, 3 or 12 flows going from three hosts to one with four directories on tmpfs,
each held to a quarter of the link by `faults/slow`. A tenth of the coflows are kept and read back. No coflow failed, and no byte was wrong.
The share is of the disks' summed rate over 8 s, and counts only the bytes of complete coflows. Seeds 4, 5 and 6.

| Disks | 8 Gbps | 1 Gbps |
|---|---|---|
| All alike | 97, 97, 98% | 98, 98, 98% |
| One at a tenth of its rate | 99, 99, 99% | 98, 98, 97% |
| One fails all reads and writes after 4 s: of what is left, from then on | 95, 89, 89% | 83, 86, 90% |
| All alike, with one flow at a time | 90, 90, 88% | 88, 87, 87% |

Four later runs of the failure at 8 Gbps, at `8408ee7` on a crowded machine, gave 76, 82, 86 and 92%. In the three that counted it, the
rest of the disks' time went to fetching whole flows again.

One flow at a time leaves the disks idle between coflows. The store was not run on four real devices.

## Salvage

How much a dead disk costs depends on how many stages are unreleased at that moment, which varies widely in so short a run. With one seed of the outside harness,
whole refetches took 31% of the remaining disks' time and left a share of 68%. With salvage (`2529365`) they took 7 and 8.5%, and left 93 and 88%.

| Option | Verdict |
|---|---|
| Patch the old copy in place | It would pass by the control plane's judgement of replacements, and destroy what a returning disk could still give |
| Copy the surviving bytes into the replacement | As many writes as a refetch, and the disks are the limit |
| Let the control plane ask for ranges | A new state in its most delicate code, for what only the store knows |
| The replacement shares the surviving extents, and the transport skips them | Chosen |

The store acts when the replacement's first piece is indexed, since only then does it know the sender's stamp. So one window of each flow comes twice. To the control plane
the result is a flow that resumed: it has no digest, is read once, and is judged like any replacement. The simulator's disk never salvages, so the soak does not reach this.

`tagflow bench --only disks` at `9e4c82e`, three runs on 8 cores: all alike 98, 98 and 98%; one slow 98, 97 and 98%; one failing 98, 94 and 90%.
