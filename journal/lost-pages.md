# A late opening needs a descriptor that was there all along

**Kept: a sentinel process holds a descriptor on each disk of the roots, and outlasts the daemon. A source that is opened after its call's first second needs an unchanged path, and a sync through that descriptor with no error. No time, extent map or counter is a proof.**

## The problem

[The last design](lost-pages-by-inference.md) inferred from files' times, extent maps, counters and mounts' ages that the kernel had lost nothing. Testers found eight ways past it, and the obvious fix for each missed the next.
It also failed over a fifth of the sound coflows whose sender was away, on busy XFS and Btrfs. That page shows that a failed overwrite leaves the twin of a sound file, so only something that was there before can tell them apart.

## Options

Only the one that was chosen was built. The others were rejected by reading.

| Option | Why not, or why |
|---|---|
| Sync and sum each source before its call is admitted | Only the sender can do that. While it is away the failure goes unheard as before, so this moves A8 from the call to its answer |
| Refuse every late opening | Each pause or restart would fail stages |
| systemd's descriptor store | Serves only the unit. Nothing would take up a disk or see an unmount while the daemon is down, and a kill could lose an error that a sync had taken |
| A process with plain descriptors | Every host's sentinel blocks `umount` of every disk below a root, also of a kubelet's volumes. Kept only without `CAP_SYS_ADMIN`, and only for a root's own disk |
| **A process with descriptors on copies of the mounts** | Chosen. `open_tree` makes a copy that is in no namespace, so `umount` succeeds. The sentinel sees that and lets go |
| A user namespace, to make copies without the right | It may copy a mount only with all below it, which would keep those in use |

The daemon holds no such descriptor itself, so a paused one keeps no disk. The socket is abstract, since a path has 108 bytes and backups of a host's folder trip over sockets. Its name is random, and each side checks the other's user.

## What else the rule needed

- **Paths.** An unmount can expose an older file on a mount that has been sound all along. So the sentinel logs when each mount point last changed, and the path and each of its links must be older than the call. The daemon keeps the same log for prompt openings, and heeds unmounts, whatever has been mounted since. A task may well mount a volume and submit within a millisecond, so [a new mount passes if it covers nothing](bugs/mount-over-source-sends-other-file.md).
- **A slow sync is no hung disk.** An opening waits for its answer with no thread and no visit, for as long as the device's count of written sectors moves. Each device has at most 16 questions out.
- **The call's age, always.** Where a later steward could not tell it, the old proofs reached back to the file's birth. Now the source fails. So calls are dated by a steady clock of their own, which heeds no wall clock, and the sentinel hands its reading to the next daemon. A restart of all daemons or a wrong clock then costs no age. Each control datagram has 4 more bytes. [The front reads it](bugs/delayed-call-sends-older-bytes.md), and not the steward.
- **Overlays.** With no proof for them, `busy_sender_fails_files_on_overlay` failed 5 of 100 stages with no fault. An overlay's `syncfs` reports none of its upper layer's failures, so the sentinel holds that layer, and judges the file there if it has the same birth, length and blocks. A container cannot see its own upper layer, and has no proof.
- **Other file systems** are read at the opening, and the file's own descriptor is then synced, unless the read took under 0.1 s.

Three traces remain, and can only refuse. A first block that stays unwritten on XFS shows a failure from before the call. Holes in a late source make the sender ask for a sync even in its first second. A change in ext4's `errors_count` counts as a failed sync, for kernels that drop pages and tell no descriptor. Linux 7.3 does tell, so that one is untested.

The command binds nothing by itself. It could sum only its own host's files, whose daemon is answering it and so opens them at once. Spark, `Exchange`, Dask and the benchmarks declare `final` already.

## Sound coflows that fail

Six hosts ran 40 coflows a second for 120 s, on three new seeds side by side, on four loaded cores, with no link-time optimisation. One host at a time was stopped, killed, paused or cut off for 4 s, and another program read every disk.
These are the coflows whose sender was away. None of the others failed, of about 12,000 for each build.

| File system | Before | Now |
|---|---|---|
| ext4 | 0 of 297 | 0 of 304 |
| tmpfs | 0 of 361 | 0 of 336 |
| XFS | 61 of 324 | 0 of 342 |
| Btrfs | 84 of 347 | 0 of 349 |

## Costs

- An unbound source on a disk now always waits for its steward to say how old its call is. That is one round trip, which ext4 and unwritten files were spared.
- A late opening syncs its whole file system, on ext4 too. One sync serves all files that were opened before it.
- One failed writeback fails every late opening on that file system whose call came earlier. The sentinel dates a failure by the sync that hears it, so an old one that no source had met fails one round of late openings too.
- Unbound sources that the old proofs would have let through now fail after a reboot, the sentinel's own death, or the upgrade, unless they were noted as synced. So do late openings on ZFS, NFS, FUSE and a container's own files, and on a volume below a root if the sentinel lacks `CAP_SYS_ADMIN`.
- `umount` returns just before the disk is free, as it does beside any container that has the mount.
- One more process for each host.

## Wrong guesses

- **That the first second needs no signs.** `failed_writeback_is_taken_by_another` fails a late source's writeback just after its rename, and Btrfs then completed with zeros. A8 excuses that, but the old code refused it. Hence the sync for holes.
- **That the sentinel need only sync when a source is late.** A failure that the daemon had heard by itself stayed in the sentinel's descriptor, and failed a sound file later. The daemon now has it sync at once.
- **That eras of the logical clock were good enough.** A clock's jump ended one, and a takeover then failed a sound source, in one of three runs of `checks.local --only shift_clock,kill`.
- **That a sync is brief.** It [waits for every program's bytes](bugs/slow-proof-fails-sound-sources.md).
- **That a miss dates a rename.** It [does not while the disk is unmounted](bugs/miss-dates-file-that-came-with-mount.md).
- **That ramfs could count as unknown.** Three tests of sound work failed. It has no writeback, as tmpfs has none.
