# A writer that no lease shows can mix two versions

**Found by** further tests of the fixes to sources. **Partly fixed.**

**How it shows.** A call is answered while the sender still reads a file on overlayfs. A writer maps the file, closes its descriptor and rewrites half. The coflow completes with 1 MiB of each version. On ramfs any writer does that.

**Cause.** A map holds the upper layer's file, and the lease is on the overlay's. ramfs refuses every lease with `EINVAL`.

**What failed.** I looked for another sign of the map, on Linux 7.3:

| Sign | Result |
|---|---|
| A lease on the overlay's file | Granted |
| A lease through the daemon's own map, in `/proc/self/map_files` | Granted |
| The status-change time | A store to a dirty page does not move it |
| A lease on the upper layer's file | Refused, as it should be. But that file is outside the roots, and a container cannot reach it |

**Fix.** A file that could hide a writer counts as having one during its call, so the call waits for its digest. That is every file that is not on ext4, XFS, Btrfs or tmpfs, or on which no lease can be had.

That alone would not mend the scripts, whose sender is paused and so misses the call. Nothing will show such a writer's leaving. So the sender compares the file's length and modification time with its first sight of them,
across retries too, and fails the coflow if they moved. If they did not, the late digest is used, and the file is not read for another.

**Cost.** It falls on sources on overlayfs, NFS, SMB, FUSE, ZFS and the like, and on other users' files where the daemon lacks `CAP_LEASE`. They were read twice already.

- The call waits for the first pass and a sync, for up to 10 s where it was 1 s. So does a call whose file hangs after it is opened. Past Spark's patience of 5 s, a stage may go by stock shuffle.
- Each file is opened twice more.
- If the source is late or misses its call, an append or a touch during the first pass fails the coflow. To excuse appends [gave wrong bytes](appended-spill-fails-when-call-is-missed.md).

On overlayfs, three daemons on one busy machine, two medians each, until the coflow is complete:

| Source | Before | After |
|---|---|---|
| 4 KiB | 12 and 20 ms | 8 and 9 ms, which is noise from the load |
| 1 GiB | 1.65 and 1.75 s | 1.61 and 1.66 s |
| 20,000 files of 100 bytes | 2.2 and 2.3 s | 3.5 and 3.6 s |

**Still open.** A late source, or one that misses its call, is sent half-written if its times stand still during the pass: the writer stopped before it, or stores to a dirty page. A restart of the sender or a change of steward
during the pass forgets the first sight. Such a file looks just like a finished one. The only safe course is to refuse all that declare no `crc32c`. On these file systems that would fail every late source, every file that takes over 10 s to read,
and every coflow whose sender was down for its call, although nobody writes to them. Those work in 0.3.0, so I did not.

**Tests.** The scripts `unseen_writer_overtakes_slow_digest.py`, `overlay_hides_mapped_writer.py` and `file_system_without_leases_hides_writer.py`, and
`where_no_writer_can_be_seen_a_late_digest_counts_only_if_the_times_stood_still`. `unseen_writer_precedes_first_reading.py` showed what was open.

**Since then** a file is [sent only on proof](../proved-sources.md), which says what became of this.
