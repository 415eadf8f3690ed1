# Sources that a power cut or a failed writeback has changed

**Kept: send a source after its call only on proof that its file system has stayed mounted, or that it was synced. Keep a descriptor for writeback errors.**

## The problem

Nearly every producer closes its file and does not sync it. An aimed test cut the power of a sender whose source waited behind another batch. The file came back empty,
and the coflow completed with an empty flow. A preallocated file came back as zeros at its full length, so declared `bytes` passed it too. The sender had stored nothing of
the source, and took whatever it found for a new version. A second test filled a thin volume: the writeback failed, the pages were evicted, and a flow went on with zeros, while no time of the file moved.

A script with one case for each window showed that 0.4.0 completes with wrong bytes in all six: the source was open, was empty, or was late, and the sender was down for the call, was paused, or lost its disk.

## What must still work

A daemon that is killed loses no page cache, so its unsynced sources must resume, also if it missed their call or comes back with an empty disk. A synced source must resume after a real cut.
And the usual source, which is sent and deleted before the kernel has written it, must cost nothing.

## Options

| Option | Why not, or why |
|---|---|
| Sync each source before the call is answered | Writes every shuffle to the sender's disk, and puts that in each stage's time. Not built |
| Digest each source first | Reads it twice: 331 to 371 ms for 256 MiB against 225, in [content.md](content.md). Neither this nor a sync helps a sender that misses the call |
| Record length and times at the first opening | A preallocated file keeps both, and a missed call leaves no record |
| Look for holes and unwritten blocks after a restart | A short file has none, nor has one that was overwritten in place |
| Fail every source that is opened after a restart | Ends resuming |
| **Ask whether the page cache can have been lost** | Chosen. It is one fact for each file system, and not one for each byte |

## Knowing a mount

| Name of a mount | Why not, or why |
|---|---|
| The boot's ID alone | Misses a disk that drops out and is mounted again, which is also how tests cut the power |
| The unique mount ID of `statx` | Each mount namespace has its own, so every start under systemd or in a container would pass for a cut |
| The superblock's mount time | Needs the block device, and XFS has none |
| **The boot's ID, and the inode number of the directory in `/sys/fs`** | Chosen. It is made at the mount, and is the same in every namespace |

Nothing gives the time of a mount. The sysfs directory's own times are those of its first lookup, and start again when its inode is evicted. So the daemon notes when it first sees each mount.
That record is beside the socket and not in the store, since a sender with an empty disk needs it most.

A file that was *created* in this mount needs no record of its own. Its birth time says so, and a `chown -R` at the start, as Kubernetes makes, does not move it. An older file needs the call to be later than the mount.
A daemon that gets the first copy of a share knows that the call came after its own start. Otherwise only the ticket dates it, so that counts with 10 minutes of slack. Without this, a data set from before the last boot would fail whenever its sender missed a call.

## Knowing that a file is synced

`cachestat` would say, but it needs Linux 6.5 and the right to write the file, and clean pages are not yet durable. So a thread syncs the file itself, once `FIEMAP` shows that no byte of the source awaits a block. That leaves the disk
only a flush, and never forces a new file out. It starts 10 ms after the opening, so no call or flow waits for it, and short stages never pay. A cut within those milliseconds fails a synced source, which is safe.

## Failed writebacks

The kernel reports one to each descriptor that was open at the time, and to a later one only if nobody has been told and the inode is still cached. The sender used to hold no descriptor. It now holds one until the file is synced,
and asks it with a `sync_file_range` that only waits, on a range past any page. That starts no writing and cannot block.

For the time when the daemon was down, the first version asked `syncfs`, if the source had gaps. But that error too goes only to the first who asks, and a paused sender never asked.
`failed_writeback_is_taken_by_another` completed its coflows on XFS and Btrfs, both paused and down. So every opening now looks for marks that nobody can take.

| File system | Mark | What was wrongly guessed |
|---|---|---|
| ext4 | `warning_count` and `errors_count` in sysfs | That the script would show it. There the first version refused too, so this mark has no test of its own |
| XFS | Unwritten blocks | That it has a count too. It has none |
| Btrfs | `write_errs`, and holes | That the count would do. It missed the writes that a full thin volume refused |

A mark is no proof, so it never refuses a call: the source is digested while the call waits. It only fails a source whose call was missed.
That was first extended to every late source, and a test paused a sender across the rename and got zeros. Excusing it only within a second of its rename failed the script too. A late source is now never excused.
The same test under `await_senders` still gave zeros, since the call waited for as long as the sender was paused. That was first thought unavoidable, short of refusing every sparse file.
But a digest during the call only guards against writers, who have promised to keep off, and the kernel has promised nothing. So the sender now says for how long it has had a descriptor of each marked file,
and the steward records the sums only if that reaches back to the call's first second. Otherwise the sender reads them again, and must refute the marks. Going by the sender's silence would have missed one that was only busy.
`syncfs` is kept, once for each mount and start, for failures that leave no mark.

## Cost

`fast` of the comparison with TCP, seed 7301, on 32 virtual AMD EPYC cores, with 0.4.0 and the first version of this change (50896e9e) in turn. That commit also has the tagged encoding and five other changes.
The source is one synced file on ext4. The machine's host was busy, so each run has the share of its time that was stolen.

| Turn | 0.4.0: mean stage, ms | Stolen | This: mean stage, ms | Stolen |
|---|---|---|---|---|
| 1 | 55.0 | 2.4% | 48.7 | 0.2% |
| 2 | 46.8 | 0.2% | 75.1 | 4.5% |
| 3 | 50.1 | 1.2% | 52.9 | 0.9% |
| 4 | 47.3 | 0.4% | 355 | 31% |
| 5 | 585 | 40% | 380 | 31% |
| 6 | 116 | 14% | 85.5 | 9.2% |

The runs with under 3% stolen have medians of 48.7 and 50.8 ms, which is 4% more, and within 0.4.0's own range. The calmest runs took 46.8 and 48.7 ms, and 2.67 and 2.69 CPU-s/GB. In them the smallest quarter of the stages took 6.6 and 8.1 ms.
That neither showed the aim of under 3% nor ruled it out.

A quiet machine of the same kind did show it, on seed 7411 with under 0.3% stolen. The candidate, 9ed18bf6, has all the fixes to sources, digests, the store and the encoding together. One run of each was discarded first.

| Six runs in turn | Mean stage, ms | Median | Smallest quarter, ms |
|---|---|---|---|
| 0.4.0 | 51.4, 54.9, 50.8, 49.2, 51.7, 48.7 | 51.1 | 6.2 to 8.4 |
| 9ed18bf6 | 52.2, 52.6, 50.8, 51.3, 51.1, 51.9 | 51.6 | 6.7 to 7.4 |

That is 0.9% more, and inside 0.4.0's range. The median p99 went from 766 to 799 ms, also inside its range of 731 to 837.

Under Spark a first try did not show the aim. `clients/spark/bench sort --rounds 1 --scale 0.01` ran in turn on the same kind of machine. One more run of 0.4.0 passed the limit of 100 s while the machine was cold.

| | Sort on Tagflow, s | On stock shuffle in the same run, s |
|---|---|---|
| 0.4.0 | 3.01, 3.20 | 2.81, 3.05 |
| b5011ce7 | 3.32, 3.46, 3.37 | 2.92, 3.39, 3.14 |

The median is 8.6% longer, but stock shuffle's, which did not change, is 7% longer in those runs too. Five more runs in turn, on the same kind of machine, showed no cost.

| | Sort on Tagflow, s | Median |
|---|---|---|
| 0.4.0 | 3.67, 3.10, 3.48, 2.97, 3.04 | 3.10 |
| 6f971ee6 | 4.29, 3.34, 3.05, 3.00, 3.09 | 3.09 |

## Wrong guesses

- **Unwritten blocks were first taken for proof of a failure.** A test's synced files with gaps between their partitions then failed at a clean restart. XFS even leaves such blocks where a writer has only sought past a gap. They also kept a file from ever counting as synced, so blocks that read as zeros no longer count as waiting.
- **A share that this daemon had not seen before was taken to come from a call just made.** A sender that was cut off got one seconds late, after its disk had been mounted again, and sent zeros. A share is now taken to be up to 10 minutes old, though never older than the process.
  Where that leaves a doubt, the source is treated like a file with a writer, so the steward says whether the call is still unanswered. An old file on a new mount is therefore read twice for 10 minutes, and never refused during its call.
- **A share that was not a repeat was taken to be made for this boot.** Of 60 that had queued for a dead sender, only those in the first datagrams were repeats, and the rest completed with zeros. For two minutes after a start, a share now counts only if it follows its steward's answer to the daemon's greeting.

## What cannot be done

- **A synced source whose sender missed the call, and then lost power, fails.** The disk of a finished file of 1 MiB is the same as that of a file of 2 MiB whose second half was never written out. Nobody saw it before the cut. A declared `crc32c` is the only other witness.
- **On XFS a writeback can fail unseen** if no daemon has the file open, another program takes the error or the inode is evicted, and the failure leaves older bytes or a shorter file. After a restart, another `syncfs` must have taken the error too.
  The machine is then in a state that a mere restart of the daemon also gives, with another file. To refuse it would be to refuse every source whose call was missed, synced or not.
  A sender that was only paused cannot tell that it was, and would have to sync the file system for every call.
- **A writeback that fails before the call, or in its first second and before the sender's opening,** leaves the very file that a producer of sparse files would submit, once another program has taken the error. Only a declared `crc32c` tells them apart.
- **A producer that rewrites a submitted file** still has the new version sent whole, if no receiver has other bytes. To tell that from a rewrite with the same bytes takes a first reading.

## The rules in detail, in 0.5.0

A power cut can leave a file that was not synced empty, short or full of zeros, and nothing in the file shows it. So a sender that opens a source
after its call needs one of these proofs. Without one, the coflow fails with `source_changed`.

| Proof | The sender has it |
|---|---|
| The source makes a known sum, or its declared `crc32c` | Once it has read the source for its digests, or the flows are saved |
| The same files were synced | About 10 ms after it opened a file that the producer had synced, and a second after the kernel has written out any other |
| The file system has stayed mounted since the sender first opened the source | About 10 ms after that opening |
| It has stayed mounted since the call, or since the file was created | If the file is from this mount, or the daemon has run on this mount since before the call, or the call came over 10 minutes after the mount. Otherwise the call waits for the digest, as for a [writer](../docs/sources.md#files-that-have-a-writer) |

So a restart of the daemon, even with an empty disk, fails no file of the present mount. A restart of the machine fails a synced file only if its sender had missed the call, or loses its disk.
Declare the `crc32c` to be sure of those too. The last proof relies on the machine's clock not going back over a boot, and on the admitting host's being less than 10 minutes fast.

The daemon tells the mounts of ext4, XFS and Btrfs apart by their directories in `/sys/fs`, and notes when it first saw each in a file beside its socket, `api.sock.mounts`.
Keep that directory across restarts, as the packaged unit does. A daemon that finds no such file dates all mounts from the boot, as it does those of other file systems.

The kernel can also fail to write a file out, as on a full thin volume, and then forget its bytes. So the sender keeps a descriptor of each source's files until they are synced or sent, and asks it for errors after each read.
An error fails the coflow with `source_missing`. Those descriptors take at most a quarter of the daemon's, and further files are read twice.

A writeback can also fail before the sender has the file open, as when its daemon is down or paused. So the sender looks for the signs below. A file that has one is read for its digest during the call.
That excuses the sign only if the sender had the file open within a second of the call's reaching the steward, with or without `await_senders`. Otherwise, and for a late source, the coflow fails with `source_missing`
unless a sum is known. A sparse source shows the same signs, so declare its `crc32c` if its sender may be slow.

| File system | Sign |
|---|---|
| ext4 | It has counted a warning or an error, and the file is not newer than the first sight of that count, which a restart of the daemon keeps |
| XFS | The source has blocks that stay unwritten after a sync, as do preallocated ones that the producer skipped |
| Btrfs | The source has holes, or a device has counted a write error, as for ext4 |

On XFS, and for `nodatacow` files on Btrfs, a failure can instead leave older bytes or a shorter file. So a daemon that resumes sources there syncs the file system once, and fails them if that reports an error.
