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
