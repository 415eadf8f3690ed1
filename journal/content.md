# Knowing sources and saved flows by their bytes

## The problem

Aimed tests through the API gave three wrong answers. A read joined two versions of a flow across a
resume. A source that changed through a memory map, or kept its size and time, completed with mixed
bytes. And a source that was only touched gave `data_lost`. All three came from one cause: a flow was
known by its file's inode, length and modification time, and a reader knew it by nothing at all.

The fix had to leave the usual source alone. It is closed, often milliseconds old, and may be a large
file of which each flow takes a little. It must be read once, with no work for each byte.

## A saved flow: its CRC-32C

The store already has a CRC-32C for each extent, and CRCs join. So the index works out a flow's when
its last extent comes, with at most four multiplications for each extent. `crc_fast::checksum_combine`
builds matrices at every call, so the store has its own join, which a test compares with that one.

Pieces of two boots can overlap. There is nearly always a chain of them that lies end to end, since a
receiver resumes at the end of one. If there is none, the first reader reads the overlapping extents.

Each load of a read takes its flows' checksums under the same lock as their places, and the answer
stops if two loads differ. Asking once at the start would have left the gap open, and cost a hop.

The stamp was the other candidate for a reader to carry. It would refuse a resume after a rewrite with
the same bytes, and a client could not check its bytes against it.

Frames keep their 16-byte header unless `checksums` is asked for, and `offset` alone still works. Both
were documented, and no server can make an old client's resume safe.

## A source in flight: quiet, or checked

| Option | Why not, or why |
|---|---|
| Checksum every source first | Reads everything twice. 256 MiB took 87 ms of a core before its first byte |
| Checksum while sending | Work for each byte, on ranges that come out of order and twice, and nothing to compare with |
| The status-change time alone | Misses a map that is already dirty, and a store after a load on tmpfs. Fails on `chmod` and `link` |
| Trust only files of some age | The usual source is new |
| Hold a lease until the flow ends | A descriptor for each file, and it blocks the application's `open` |
| **A momentary lease, the time, and inotify** | Chosen. The lease shows that no writer is there, the time that none has come, and inotify decides when the time cannot |

Order matters twice. The file is watched before its times are taken, and those before the lease, so a
writer in between is seen by one of them. And a later check takes the lease before it reads the events,
because a close is queued before the writer stops counting.

On overlayfs a mapping holds the underlying file, which a lease on the overlay's does not see, so those
files are checked by checksums. That is from memory of the kernel's design, and was not tried.

CPU time of the `sources` threads, in release builds on a shared machine, as medians of 3 to 5 runs:

| Case | 0.1.0 | Now |
|---|---|---|
| One new, closed file of 256 MiB | 0.1 ms; 269 MB read | 0.3 ms; 269 MB read |
| The same with a writer | 0.1 ms, and unchecked | 87 ms; 573 MB read |
| 5,000 files of 1 kB | 48 ms | 121 ms |
| 200,000 late sources in one directory, idle | 63% of a core | 2.4% |
| The same, each in its own | 78% | 5.1% |

Opening a file is dearer, by about 15 µs in these runs. In a profile, adding the watch is 21% of the
thread's time, the lease 6%, and removing the watch, which comes later, 6%. The rest of the rise was not
split between this change and the stricter confinement that came with it. The 5,000-file stage took
230 ms before and 213 ms after, which is within this machine's noise.

## A source needed again: proved at the receiver

To send a touched source again, someone must remember what its bytes were, after the receiver's disk is
gone. The sender never sees them as a whole. The receiver has their CRC for nothing.

| Option | Cost |
|---|---|
| The last acknowledgement carries the CRC, and the sender stores it | A second record for each source, and lost with the sender's disk |
| Each receiver tells each sender, later | A message for each pair of hosts, and a gap after the verdict |
| **Each receiver adds one sum to the report that it sends anyway, and the verdict records it** | About 7 bytes for each receiver. No hop, sync or read |

The price of the last is that a receiver's flows are proved together, and that a source which really
changed crosses the network before it is refused. Both happen only after a disk has lost data.

Doubt is written into the stamp, so it is stored with the bytes and survives the receiver's restart with
no new record.

## Opening

One thread opened every source in order, so a 20 kB manifest that read one index 2,000 times stopped
all sending. A cap on index bytes would have left checksums and stalled file systems. A thread for each
source would let 16 heavy ones do the same. So opening is a future that pauses each millisecond, coflows
take turns, and a coflow has one thread at most. A stalled file system can still hold all 16 threads,
if 16 coflows use it.

## Wrong guesses

- The first plan was to fail a coflow on any new status-change time. That would have broken a `chmod` or a
  `link` in mid-transfer, which 0.1.0 allows.
- Repairing all damaged flows at once was expected to make one read of a deleted segment succeed. It
  took two: the new bytes went to the deleted file, the host recovered its disk, and the read was
  refused meanwhile. A read that has found damage now waits for that.
