# What a short write costs

## The problem

Store threads had half of a lone 100 kB stage's wake-ups: 72 for 18 syncs. Two data syncs often ran in a row. And on a file system with a journal, which the test disk lacks, a synced append is several times as slow as an overwrite.

## The roofline

One direct write of 64 kB and its `fdatasync`, 1.5 ms after the last. Medians of 200, in turn, on a busy virtual machine. The two with journals are on loop devices.

| Microseconds, and the thread's sleeps | Append | After `fallocate` | Overwrite | Overwrite with `RWF_DSYNC` |
|---|---|---|---|---|
| ext4 with no journal | 386, 3 | 367, 3 | 336, 3 | 328, 3 |
| ext4 | 1,356, 2 | 1,251, 2 | 444, 2 | 440, 2 |
| XFS | 1,019, 3 | 1,089, 3 | 515, 2 | 499, 2 |

With no journal even an overwrite writes the inode, for its new time. So a sync there is one hand-off and three turns at the device, and the store was already at that floor: of 79 wake-ups in a traced stage, 52 were the device's and 17 were hand-offs.
**Only fewer syncs can halve the wake-ups,** and those are the protocol's to save.

## What was built

Times are medians of 200 lone stages of 100 kB on eight daemons, in turn. They come from four cores of a busy machine, so only their ratios count.

| Change | File system | Before, ms | After |
|---|---|---|---|
| Small writes go over zeros | ext4 | 7.00 | **4.74** |
| | XFS | 6.05 | **4.69** |
| | ext4 with no journal | 3.98 | 3.76 |
| The same, on a machine that lost much time to its host | ext4 with no journal | 10.32 | 10.50 |
| A second small write waits for no first, on that machine | ext4 with no journal | 10.89 | 10.50 |

**Zeros.** A *primed* segment has the layout of a [reused](store-reuse.md) one, so recovery did not change, and its zeros count as a blank, so the account of room did not either. The thread that has just written adds them, when it has reported.
They double the bytes that small writes cost the device. So only writes under 128 KiB get them, whose time is the device's delay, and only after a run of eight, so that an idle host keeps none. None of these constants was swept.
The crash test has a variant whose disks pass for devices, and crashes amid runs of small writes.

**The second write.** My first version let a device have two small writes at all times. A stage of 5 MB then took 29 to 31 syncs for 27, and 6 to 13% more CPU. Now only a write under 128 KiB at an idle device lets the next one go, so a stream groups as before.
That last restriction was not timed.

**Timers.** After any job, a thread set a timer of 20 ms, in case a trickle's next batch needed one. It now does so only in a trickle. With a stage every 30 ms, the store's wake-ups went from 92 to 90, which is within the noise.

## Zeros in the journal

We had left the journal's files alone, since they are overwritten after their first round. But a file doubles whenever the records outgrow it, so on a host that is filling up most commits are in a first round.
The files now get zeros as they grow, up to 16 MiB each. That limit was not swept.

`measure DIRECTORY records` commits 2,000 new records of 1 kB, one by one. These are three runs in turn on loop devices. The machine was very busy, so trust the counts.

| For each commit, before and after | Flushes | Writes | CPU, µs | Time, µs |
|---|---|---|---|---|
| ext4 | 1.78, **1.01** | 2.8, 2.0 | 261 to 274, 166 to 227 | 1,154 to 2,353, 421 to 885 |
| XFS | 1.78, **1.01** | 2.0, 2.0 | 196 to 227, 165 to 190 | 506 to 681, 445 to 578 |
| ext4 with no journal | 1.01, 1.01 | 3.3 to 3.6, **2.3 to 2.4** | 389 to 406, 210 to 313 | 1,550 to 2,826, 1,265 to 1,977 |

The kernel counts a flush as a write too. So with a journal or on XFS a commit is now one write and one flush, which is the least that a device with a cache and no forced writes allows.

## What was not built

| Idea | Why not |
|---|---|
| `RWF_DSYNC` | It saves a system call, and no sleep (above). It would save the flush on a device that takes forced writes (FUA), but we had none to time or to cut the power of |
| `io_uring` | Not measured. The kernel gives each `fsync` to a thread of its own, so the hand-off would only move. Containers often forbid it |
| One flush of one file for all that waits on a device | It is sound only where overwrites go straight to one block device, which Btrfs, NFS and FUSE do not promise. It spares only the inode's write where there is no journal. As an unsafe probe it took a fifth off the requests of [`own-disk`](order-at-a-disk.md#where-the-devices-time-goes), and nothing off its mean |
| A stage's data and its record in one write | Hops lie between them: the member's record comes before the bytes, and the vote after the report. A frame already names its coflow, so only the protocol decides whether bytes wait for the first |
| One write for a receiver's whole share | An earlier probe saved one sync of 18 and 2% of the time, and made a stage of 5 MB slower |
