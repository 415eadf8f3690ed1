# A disk that is detached, absent or unreadable

## The problem

Three findings of an independent check of 0.4.0 had one cause: the store believed its open handle, and learned of a disk only from a failed write.

| What happened | Test |
|---|---|
| A disk that failed reads was replaced as the manual said, with `umount --lazy`. The daemon went on writing to the detached one, and after a restart all later flows were lost | `failing_disk_is_never_replaced.py` |
| A disk failed under an idle host and was mounted again. Intact flows gave `data_lost` until the next journal write, 47 s later | `absent_disk_gives_data_lost.py` |
| A read gave `data_lost` while the only copy was on a disk that was merely unmounted | The same |

One of the store's own tests even asserted the first: that writes stay in a directory whose path has come to lead elsewhere.

## What is confirmed

The next start has only the path. So a sync counts only if the path still leads to the directory that was synced (`Address::check`).
Anything else is a failed sync, for which the store already has its answer: write it again elsewhere, and mend.

| Option | Why not |
|---|---|
| Look at the table of mounts each second | It confirms up to a second of flows on the detached disk, and misses a renamed directory or a repointed link |
| Look only after a failed read | The replacement of a healthy disk loses flows just the same |
| Let go of a detached disk at once | Its flows may be the only copies, and it can still serve them |

The check is one `stat` after each sync. It follows the sync, because a check before it leaves the whole write as a window.
An unmount just after the check is harmless: those bytes were confirmed on a mounted disk, like all earlier ones.

## How an idle host hears

An idle store has no timer, and should not get one for an event that comes once a year. Two things now have a disk's directory synced, which fails
on a file system that has shut down and on a path that leads elsewhere: a failed read, and a change of `/proc/self/mountinfo`, which the kernel signals.
To start a whole mend after each failed read would have rewritten the journal for each retry of one bad sector.

## When a flow is lost

A copy is lost only if a working disk has shown that. Every other failure leaves a doubt with the disk to blame (`doubt.rs`), and a doubt turns that coflow's `data_lost` into `unavailable`.

- A doubt is noted when the read fails, and not worked out when the answer is given. The disk may return between the two, and the answer would then be a wrong `data_lost`.
- Doubts are by coflow. By flow is too narrow, since an unproved flow is refused for the sake of another. By host, one bad sector would hide every true loss until its coflow was released.
- A disk that no start has read is a doubt for every coflow, since it may have spares that the index never heard of.
- A read error counts as a doubt for good. Nothing tells a bad sector from a loose cable, so only an operator can give the copy up.

An empty disk in the old one's place, or a path that is off the list, counts as given up. The manual of 0.4.0 says so, and applications must be able to learn that they have to recompute.
Nothing is deleted then: the flows are served if the old disk returns.

## `procfs`

Its `MountInfo::from_line` replaces the splitting of lines. Its reader of the whole table was not used, because one mount whose name is not UTF-8 makes it fail for all. It leaves `\040` escaped.

## The rules in detail, in 0.5.0

| Fault | What happens |
|---|---|
| A read fails at a start | One of several disks then counts as missing. With only one, the daemon names the file and does not start. Only an error that stays while the rest of the file can be read counts as a bad sector. |
| Crash or power cut | Recovery replays the journal, syncs the segments, and reads and checks only the frames that the index lacks. Torn pieces are ignored. Flows resume from the bytes held without a gap, and what lies beyond it is freed. |
| Failed write or sync | The bytes are still in memory, and are written again: to another disk, or to a new segment once a trial write succeeds. A journal that failed starts again from a snapshot. A failed sync is never repeated, because Linux reports the loss only once. |
| One of several disks keeps failing | It is out of use, which `GET /v1/host` and the log say, and is tried each second. The bytes that it can no longer read are [fetched again](../docs/storage.md#faults). |
| One of several disks hangs | After 0.5 s its writes are made on another. Once any call on it has lasted 10 s it is named, until it answers. A start then goes on without it. A read that has waited 10 s starts a refetch, or 2 s on a disk that has answered none for 10 s. Once four are stuck there, most do not wait at all. For a minute after one has ended late, reads wait up to a minute. While a read hangs, the host gives `unavailable` in place of any `data_lost`. |
| No disk can be written for half of `host_timeout_ms`, as when one turns read-only | The host stops receiving. Its unfinished coflows fail with `no_space` and the cause, new ones are refused, and `/healthz` gives 503. It still sends and serves reads, also after a restart. It keeps records if its journal works, and else does not vote. It resumes when a write succeeds. |
| No write of flows, or none of records, ends for `host_timeout_ms` | The same, until one does. A read of a lone disk gives `unavailable` once it has waited a minute. |
| A disk is unmounted, or its directory is moved | A sync counts only if the directory's path still leads to it, so the disk is out of use at once. Its flows are still read from it, until another is mounted there. Nothing is written to the file system beneath, also by [a start](../docs/storage.md#several-disks), which fails if no other disk is left. |
| Full disk | Unfinished coflows fail, and new ones are refused, with `no_space`. Reads, records and deletions go on. |
| Flipped bit or bad sector in a segment | The read that meets it starts a refetch of that flow. So does the [background scan](../docs/copies.md#repair). |
| Segment cut short or missing | The same, and at the next start the log names the segment. Whole flows can be read again, with no restart, if it is put back before they are replaced. A sync of a deleted file counts as failed. |
| A record or table that passes its checksum and does not decode | Another version wrote it. The daemon names it and does not start. |
| One of several disks is restored from a backup | Its flows are read from it. Those that a compaction had moved to a segment that is gone are kept as spares. |
| Flipped bit in the journal | The host starts from its state just before the damage, as if restored from an older disk, and catches up. The log says so. Later flows are found in the segments. |

On a full disk the journal's write fails if the records have outgrown its files, or if the file system cannot overwrite in place, as Btrfs cannot. The host then does not vote.
A release still frees its space, ahead of the journal, and the write is tried again each second.
