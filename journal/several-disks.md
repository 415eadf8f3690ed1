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
claiming another's segments, which it would then remove. A store that begins on an empty disk while another is missing has none, and takes that one's when it returns. At first it
drew its own, and the daemon then refused to start.

## An empty mount point

At a start it looked like a new disk, so the system disk took its place and its flows. To refuse every empty directory would stop a host whose disk was
replaced, and to ask for a flag would make each replacement a manual step. A device's number or a file system's ID changes with a replacement too.
What differs is whether anything is mounted. So each directory remembers the mount points of all, and fstab speaks for a host with one disk, or with none mounted.
Bind mounts were left out at first, since they need not show as another device. A bind is now made if its point and its source are one inode, and then the
question is asked of its source. For disks that fstab does not list, the service's state directory remembers. A container has neither.

## Disks that leave and return

A piece is reported when its frame is synced, and the index follows within a second. So a disk that is missing at a start may have frames that no other has heard of.
The owner then takes such a flow for unfinished, and fetches it again under the same key. If the source has gone by the time that the disk returns, only those old bytes can serve it.

The first design noted which segments could not be read, and kept one hidden copy of each unfinished flow. It assumed that the latest journal knows all that the others do, but for their last second.
Disks that take turns break that. A host that starts without B, then without A, and then with both has two histories. Both had numbered their segments from the same place, and the loser's were read as the winner's, or freed.
Confirmed flows became `data_lost`. Random faults had missed it, because they took one disk away at a time and gave it back.

| Option | Verdict |
|---|---|
| Report a flow only once another disk has its index | A second sync on every stage, and no help when disks take turns |
| Start only with a majority of the disks | A host with two could lose neither |
| More notes in the latest journal | It cannot describe what happened while its own disk was away |
| Merge the two histories, records included | Keepers' votes cannot be merged, and the protocol already recovers from an older disk |
| Read a disk that returns by its own journal, and keep all that is news | Chosen |

Only the first design (`33e5bf3`) and the last were built. A start that lacks a disk begins a new *life*, with a random name, and so does the taking up of another disk. The copies of one life have
one history. A disk of any other life is replayed by itself, and only then is its journal overwritten or its space freed.

Each life skips a random count of segment numbers. With 32 bits, a skip could be 4 million at most, and two lives with 4 TB each would overlap about once in 70 times. So the numbers have 64 bits, and a skip is up to 2^46, which leaves room for
millions of lives. That costs 8 bytes of memory for each extent. Formats 1 and 2 read as before, since the numbers are stored as varints.

Space is freed only once every working copy of the journal allows it, or a start from another copy could point at a segment that a compaction had emptied. That costs each disk a sync for each release. Pieces that follow
the discard of their flow wait in the same way, or such a start would join two versions.

### Spares

What a returning disk adds, and what was unfinished at a start that lacked one, goes to *spares*: ordinary flows with copy numbers from 128 up, each of one stamp, which share the extents. Writes and discards know nothing of them.

| Option | Verdict |
|---|---|
| Put the old bytes back under the flow's own key | Two versions under one key, and a race with the transport |
| Fetch under the next copy number after such a start | The control plane would have to keep unfinished copies that it cannot use, across boots |
| One spare for a flow, and the store picks the version | The first design. The store cannot know which one the verdict counted |
| Any number, and the control plane judges the whole ones | Chosen |

The control plane keeps them on a shelf beside the copy that counts, tries each in turn when that one cannot be read or fails the verdict's sum, and deletes them only once the sum is made or the coflow is released.

`tests/store/returns.rs` has disks die, fail reads, turn read-only, leave the list, stand in for each other, and return stale or empty, between crashes. Late in the work it found that an empty disk which is mounted at run time began no life, so
the disk before it could pass for current. In one seed of some 5,000 it found that a spare's bytes on a dead disk hid the same bytes on a good one. A reader that falls back to the second could serve what no digest has covered, so whole spares
are put together from the bytes that the disks have at the time. The first attempt also drew on whole ones, which may join two versions for a digest to judge, and lost a flow in three seeds of 7,000. The simulator has one disk, so the soak reaches none of this.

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
At `da0fd06`, with lives and spares as they now are: 98%, 97%, and 96 to 100%.

## The rules in detail, in 0.5.0

```toml
[storage]
dir = ["/mnt/a/tagflow", "/mnt/b/tagflow", "/mnt/c/tagflow"]
```

Each flow has a *home* among the disks, so a disk's loss takes few flows with it. A batch that its home is too busy for
goes to any disk that is free. One flow can therefore use all disks, and each gets as much as it can take. A disk
under a quarter of the fastest one's rate is no flow's home, and takes only batches that have waited as long as its write
would last. Nor is a disk that is down to `keep_free_bytes`, while another has room.

Every disk has a copy of the journal. A record is synced to one of them, and to the next too if that takes over 3 ms.
The others catch up within a second, or at a clean stop. No space is freed until every working copy knows that it may be.

A daemon starts as long as one directory can be read, and disks may leave and return in any order, at a start or while it runs.
Flows with bytes on a missing disk are fetched again, as [copies that cannot be read](../docs/storage.md#faults). So each stays until its
replacement is saved, and can be read if the disk returns before then.
A cluster of one host has no peer to catch up from, so there older coflows [wait for a disk](../docs/guarantees.md#what-may-fail) that was missing at the start.

An empty directory is a new disk, unless it lies under a mount point with nothing mounted. The daemon knows those that `/etc/fstab` lists, bind
mounts included, and those that it has seen mounted, even if they have been off its list since. It remembers them in its other directories and in `$STATE_DIRECTORY`, a list that the package's service sets.
Such a directory is a missing disk. Nothing is written there, and the daemon takes it up once a disk is
mounted, old or new. To use the file system beneath instead, put an empty file `format-4` in the directory and restart.
A container's volume counts as unmounted when it shows the mount point of a disk that was there before. A container with one directory needs a `$STATE_DIRECTORY` on another volume for that.
From inside a container, a plain subdirectory of a new disk looks the same if the volume used to show a disk's top. So does a Btrfs subvolume that fstab does not list, if it is on the system's disk or was made before the daemon first saw a disk at that path. Put `format-4` in the directory to use it.
