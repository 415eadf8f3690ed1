# A sender dates no file, and proves only that the kernel has lost none of it

**Replaced by [a sentinel](lost-pages.md). Each proof gives a time after which no page can have been lost unseen, and the steward excuses any up to the call's first second. On XFS and Btrfs, a disk that has read no file and a sync through an older descriptor are such proofs.**

## The problem

[0.6.0](bytes-of-the-call.md) answered a call that its sender had missed, and later guessed from times, mounts and clocks whether the file was still the call's. Three rounds of patches left it wrong both ways.
It sent later bytes after a store through a map, a swap above a root, or a time that was put back. And it failed 482 of 1,137 sound coflows whose sender was away for 4 s.

Now a call waits until the log has its sums, so nobody may have rewritten a file that has none. That leaves the kernel, which has promised nothing: a power cut or a failed writeback changes a file and moves no time.
ext4 counts its failures. XFS does not, and Btrfs misses some. A failed write to new blocks leaves a hole or unwritten blocks, but a failed overwrite leaves just the older file.
0.6.0 refused every file there that had been written out, which is every synced one. `await_senders` skipped that refusal, and so sent older bytes.

## Options for XFS and Btrfs

| Option | Why not, or why |
|---|---|
| Refuse, as before | Fails most synced files at each restart of a sender |
| A new `syncfs` | Hears nothing once another program has called it. It also wrote out the files whose proof was that they were still in memory |
| The file is cached, and its access time shows no reader | `O_NOATIME`, readahead and read-only mounts bring older bytes back unseen, and `noatime` is common on shuffle disks |
| The file was written in the tick of its birth | A write, a sync and an overwrite fit in one tick |
| The kernel's log | Needs `CAP_SYSLOG`, is rate-limited across devices, and has no fixed words |
| A descriptor on each root, in a process that outlives the daemon | Exact, but nobody could unmount the disk after stopping the daemon, and a pod has no such process |
| `ready` counts as a late source's call | Resumes every late source, but sends older bytes where 0.6.0 refused |
| **The disk has served no read of a file since the call** | Chosen. A page keeps its bytes after a failed writeback, so wrong ones need a read. The kernel's count outlasts the daemon |
| **A directory that is kept open for 10 s after each opening, and a `syncfs` through it** | Chosen, for a sender that was paused, cut off or only slow. It hears every failure since, whoever else has asked |

Only the first two of those that lost were ever built. The rest were rejected by reading.

The daemon samples the count each second, and notes one that has stood still beside its record of mounts. The source is summed first, and the count is compared afterwards, so no page need be asked whether it is cached.
A hole, an empty file and an inline extent of Btrfs come back with no read, so they have no such proof. The sync writes out the whole file system, so it is tried last, and one serves all of a coflow's sources.

The cheap proofs come first: nothing is written out, the file was 10 minutes old, or its descriptor is from the call's first second. Only if the steward cannot excuse that time is the source opened again for the costly ones.
Without them a healthy sender that is a second behind, as in a wide batch, would fail sound files. The steward's answer also replaces the ticket as the date of a call, so the proof against power cuts no longer allows 10 minutes for another host's clock.

## Sound coflows that fail

Six hosts ran 40 coflows a second for 120 s, on three seeds. One host at a time was stopped, killed, paused or cut off for 4 s. Each coflow had one finished file, synced or not, late or not, with no `final`.
Both builds had no link-time optimisation, and the three seeds shared four cores. These are the coflows whose sender was away. No other failed.

| File system | 0.6.0 | Now | Now, with a reader of every disk |
|---|---|---|---|
| ext4 | 56 of 267 | 0 of 265 | 0 of 275 |
| tmpfs | 67 of 282 | 0 of 295 | 0 of 297 |
| XFS | 167 of 298 | 0 of 291 | 53 of 283 |
| Btrfs | 192 of 290 | 1 of 317 | 67 of 307 |

With the last mends, three further seeds failed none of 1,275.

The changes of the next two sections were counted on three more seeds, on three loaded cores. None failed on ext4 or tmpfs. On XFS and Btrfs, 2 of 458 failed before and 3 of 567 after, all on Btrfs. With a reader it was 143 of 471, and 172 of 620.

**The refusal is not gone on a busy disk.** All 120 failures in the last column followed a stop or a kill, and none a pause or a cut. If a sender restarts while any file is read from its disk, its young files that have been written out still fail, as do empty ones (`restart_fails_written_file_on_busy_xfs`).
[Nothing tells those](#why-the-refusal-stays) from a failed overwrite. `final` and `crc32c` avoid it, and our own clients use the first.

## Two times that were inferred

Each proof counts from a time that must not be later than the call. Two such times were guessed, and both guesses sent older bytes.

**A late source's rename.** A sender whose threads had not stopped for 3 s was taken to have seen it, so a pause of 1.5 s hid a failure in five tries of five.
Now each try notes when it began, and a crowded directory when it was last unchanged. The proofs count from there, with no special case. That also ended a route that needed no pause: a late link in a crowded directory, whose target can appear unseen (`linked_late_source_sends_older_bytes`). An awaited source keeps the directory for `syncfs` open, so a pause or a slow round fails no sound file.

**A call's age under a later steward.** It was the difference of two logical clocks, which go back with the wall clocks once no host carries them.

| Option | Why not, or why |
|---|---|
| A later steward excuses nothing | A takeover or a group's move would fail sound files on a busy disk |
| A date is void once it has been read from a disk | So would the restart of one steward |
| Keepers note when each entry came | Memory for each entry, and a paused keeper notes it late |
| The entry names the boots of its keepers | Misses a step of all running clocks |
| **The clock has eras** | Chosen. A boot or a jump begins one, and a host joins an older one when a peer reads the same. It costs 4 bytes in each control datagram |

Only the last was built. A date from another era has no age, so after a restart of all hosts the proofs must reach back to the file's birth, however right the clocks are. A sender that had noted its file's mounts and sync is not affected.
Carrying the era over a restart on the machine's uptime would end that refusal too, and is not built. Two inferences are left: that a writeback has ended 10 minutes after a file's last change, and that a share is on its way for no longer.

## Why the refusal stays

`failed_overwrite_leaves_twin_of_sound_file` makes two files on XFS, and two on Btrfs. One is written in two steps and synced. The other is synced and overwritten, and a full thin volume refuses that. Other programs take the errors, and read both back.
On Linux 7.3 the twins agree in their bytes, size, blocks, order of times, extents' flags, holes, `cachestat`, the answers of `fsync` and `syncfs`, and Btrfs's counts. The manifests agree too.
So a daemon that starts afterwards must do the same with both: to send the sound one is to send older bytes. Only a witness from before the failure can help.

| Witness | Why not |
|---|---|
| A process that outlives the daemon | It blocks `umount` after a stop, which scripts rely on. A pod has none |
| `FAN_FS_ERROR` | Needs that process too, and `CAP_SYS_ADMIN` |
| systemd's descriptor store | Would serve the packaged unit's restarts, and lets go at a stop. A kill between a `syncfs` and the note of its error must not lose that. Not tried |
| A file that stays dirty, to show that nobody has called `syncfs` | Roots are read-only, and it lasts half a minute |
| Moving A8 from the call to its answer | Would delete all of this, and send those older bytes |

One refusal was needless. A preallocated file that no write has reached has no older bytes, and if a sync then fills every block, it had lost no page. `power_cut_changes_unsynced_source --xfs` failed such a file.

## Wrong guesses

- **That a disk with no cold files reads nothing.** A new XFS reads its tables at the first write to each of its parts, which failed `late_source_renamed_during_restart_fails_on_xfs`. XFS counts those reads, so they are now subtracted. In a probe the difference stood still through 1,500 new files and a cold `ls -R`, and moved for one cold `cat`.
  XFS counts a read at its start and the disk at its end, so one that is under way can hide one of a file. Two looks, 20 ms or more apart, must therefore agree. Btrfs has no such count.
- **That a call's first second could excuse a mount too.** A call that names a sender known to be dead is admitted at once, and `reboot_unseen_behind_other_shares` cut the power just after. Thirty of its 60 coflows completed with zeros. A mount must now precede the call, unless the opening itself is from that second.
- **That a late source which is not opened at once is absent.** One that was doubted is opened again, and may then wait for a `ready`. That call took it for absent, and answered 204 with no sum, in 2 runs of 14. Once found, a source now holds `ready` until it is bound or has failed.
- **That one bit, "pages may be lost", would do.** It cannot say that a proof reaches back to the call, and so refuses all that the two new proofs resume.

## Second reads

A sum is taken only when the protocol asks. Coflows that take sums get the threads that no opening wants, four at once and the best rank first. Each of the others has a millisecond every 250 ms, so a huge source holds up no small call.

## Lines

The daemon's `source/` went from 6,117 lines to 6,039, tests aside. The dating took about 600 with it. The two new proofs, the sums on request and the split of `measure.rs` put most of that back.
