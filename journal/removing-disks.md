# Removing a disk

## The problem

The manual had an operator stop the daemon and move `segment-*` files by hand. Recovery then had to guess what had been done: which files had gone where, whether
the journal had gone along, whether a start had come in between. Over a dozen fault scripts are stories of such moves, and 0.4.0 shipped with four of them open.
A disk that failed reads had no procedure that kept its flows at all.

## Options

None of these was timed. The choice was made on what each needs in order to be right.

| Option | For | Against |
|---|---|---|
| A command that moves the files of a stopped daemon | Sequential copies, and it takes bytes that the index does not know | The host is down for the whole copy, which for a large disk is far past the host timeout. A crash leaves two files of one name, so recovery needs a rule. It copies damage unseen. Run as root, it leaves files that the daemon cannot open |
| A command that opens the store itself | Checks every extent | The same outage. Its start would also use up what recovery tells the control plane only once |
| The daemon moves extents, as in a compaction | No outage, and no new state on disk: recovery already follows a move that a crash cut short | One walk of the index for each segment. Bytes that only a lost journal indexed cannot be moved, so they block the removal |

The third was built. `relocate.rs` is the half of the compaction that both use.

A compaction's own choice of segments did not serve. It stops at 32 MiB and begins again from the first flow, so 32 MiB of unreadable extents would have hidden all behind them,
and `--give-up` would then have left readable bytes. An evacuation takes whole segments, and notes which it has tried.

## The order of the last steps

1. The journal records the removal, and the disk takes no new bytes.
2. Its extents move. Each segment goes when every working journal knows that.
3. Its copy of the journal, which by now knows of the removal, takes no more commits. Until here it may have been the only one with the latest record.
4. The directory loses its [format's marker](bugs/removed-directory-stands-in-for-late-disk.md) and its [ID](bugs/removed-disk-bars-open-coflows.md).
5. The others sync a version that says `Gone`, and so has all that it had. Only now is the command told.

## A removed path stays out of use

My first design took up an empty directory at a removed path as a new disk, and marked the old one with a file. But an operator who wipes the removed disk before editing
`storage.dir` would have had it filled again, and lost those flows at the next restart. A dead disk takes no mark, either, and may come back to life.
So the record is in the other disks' journals, by path, and only `tagflow disk add` or a start without that path ends it. No code has to tell an old disk from a new one.

## Tests

`a_power_cut_at_any_step_of_a_removal_loses_nothing` cuts the power of three disks after each of the first 96 changes, which covers a whole removal, and then starts without the removed disk.
`disk_is_removed_under_load.py` does it with real daemons, a kill, a replacement and a dead disk.

One longer run, which is not kept as a test, swapped each of three ext4 disks three times under a stream of coflows and releases. In each removal, all three file systems
were shut down without a flush at a random moment. Of its 399 stages, the 40 that were unreleased at the end were read back whole, and took 65.0 MB for their 63.8.
