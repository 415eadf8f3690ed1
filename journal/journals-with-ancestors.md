# Journals name their ancestors

## The problem

0.4.0 started from the journal with the highest count, and guessed which of the others merely lagged. It guessed from a lineage, a life, a leap in the count at each start,
the count's remainder, and four kinds of marker file. Each guess had two histories that look alike, and four known issues were such pairs:

| Script | The two histories |
|---|---|
| `copy_moved_beside_its_original_is_hidden` | A copy and its original have one life, like two disks of one start |
| `busy_copy_of_one_disk_hides_originals` | A busier copy has a greater count and remainder, like the disk that leads |
| `new_directory_with_early_store_is_refused` | The keys were in files that a move leaves behind, so the host's own store looked like another's |
| `files_moved_back_with_copied_journal_wait` | What said that a journal had come back was written only at a clean stop |

An earlier attempt read every older journal as a fork. A crash during a start leaves such a journal, so plain crashes made spares ([the account](bugs/restored-directory-hides-its-original.md)).

## The design

A start draws a name, and counts its changes. The header lists each start that has been absorbed, with its count, so it is a vector clock. The journals that no other covers are merged.
A lagging copy is covered, and a fork is not. `recover.rs` lists the invariants, `survey.rs` reads, and `plan.rs` decides with no I/O. A mend uses the same survey and plan.

| Question | Options | Choice |
|---|---|---|
| How does a journal get a new name on a full disk? | New files need 256 KiB or more, and a full host must start in order to release. To rename first leaves an old generation under the new name, which reads as corruption | Write the snapshot into the spare file, as any new generation is, and then rename both. A crash between the two renames leaves two half pairs, each of which is a sound journal |
| Where is a changed header? | A change in any frame would make a survey decode every change of every copy | Only in snapshots. A reload with a new key, or a disk that joins, costs each copy one snapshot |
| Whose are the frames that no journal has indexed? | The numbers of pieces are comparable only within one history, which the life stood for | The header has the start's first segment. Its own frames are indexed as after a crash, and all others become spares |
| Is a disk missing? | A count of disks takes a stand-in for the disk that it replaces | The header lists IDs. A directory keeps its ID while it has its own journal and is no copy |
| Has a moved journal come back? | "Some journal covers it" fails `one_of_two_moved_disks_ends_wait`: the other disk's copy covers it, and the moved one has gone on elsewhere | The wait is for that disk's copy of that start, by name |
| How do old journals fit? | To derive ancestors from count and life would repeat the guesses | Each is a start of its own, named by a digest of its frames. A host with several disks merges them all once, and keeps its unfinished flows as spares too |
| What names the cluster? | There is no ID of a cluster | The host's keys, which belong to one cluster, and a random origin for stores of 0.3.0, which recorded no keys |

A mend used to leave conflicting records for the owner to write, after the returned journal had been overwritten. A crash in between would have lost them. It now writes them first, as a start does.

## Noticing a copy

Hosts that were restored with an old list answered `not_found` for complete coflows. [The proof](bugs/restored-hosts-deny-coflow.md) that this has no fix holds for the same bits, and a copy of files does not have them.

| Option | Verdict |
|---|---|
| The inode's number | It is reused, and not stable on every file system |
| The status-change time of a file that is written once | It sees `cp -a` over the old files. But `chown -R` changes it, which container runtimes do at each mount, and the tests' own unprivileged cluster at each start. It misses `rsync`, which skips an unchanged file |
| The time of birth alone | It misses a backup that is copied over the directory |
| The time of birth in the name of the `reached-` file, which is renamed as the journal goes on | Chosen. A new file has the wrong birth. A backup over the directory leaves the later name, which is ahead of the journal |

A file that is left behind also shows a move, so this one file does the work of `stopped-` and `took-` as well. That the store is a copy is kept in the header until someone vouches for it, so that a restart or a move does not clear it.
One original disk vouches for the rest, unless their journal is later than its own. A move is not taken for a copy, or the manual of 0.4.0 would need a command after each.

A copy casts no promise, except on IDs that were issued since its start. Its answers count as those of a host that may have missed a list. A host with an empty disk would else have heard from all, closed its own gap, and confirmed the copies.

Two things were wrong at first. `tar` lists a directory before it reads it, so the backup of a busy host lacked the renamed file, and passed for a move: a second file now keeps its name for the whole start.
And an accepted host that had started with a new list kept its gap, and so confirmed nobody: acceptance now closes that.

**Costs.** A lone host on a copy, or with its journal deleted, waits for `tagflow restore accept`, where it used to deny what it had lost. Every start writes a snapshot on every disk, where one of them used to append.

**Still not seen.** A block snapshot, which has the same bits; a backup from the last second before a crash that is copied over its directory; and a file system with no times of birth. `tagflow restore mark` is for those.

## Tests

`tests/store/histories.rs` takes four directories through copies, whole and partial moves, backups of a running store, restores, lost journals, starts on any subset, and crashes within a start.
Its judge looks for the bytes of each synced flow and record in the files, and so shares no reasoning with the plan.
`upgrades.rs` cuts the upgrade of directories that 0.4.0's store wrote after every step, with a kill and with three power cuts.

Its first long run failed at four seeds, the first of them 163. Two stores that had begun apart were refused if both knew a segment of one number, which was meant for stores of 0.3.0. But a store also knows a segment
that was moved to it without its journal. The header now records which origins numbered their segments from 0, and only those can clash. Then 3,000 seeds passed.

## The rules in detail, in 0.5.0

### Recovery

Each start has a random name, and writes the journal afresh under it. The journal's header names the host, its keys, the directories in use, and its *ancestors*:
each earlier start that it has absorbed, and how far. A start, and the return of a disk while the daemon runs, follow four rules.

1. A journal is left unread only if another names it, as far as it has come. All others are merged.
2. A journal is overwritten or removed only once one that has absorbed it is synced in its directory.
3. Bytes are freed only by a journal that has indexed them, or whose own start wrote them. Any other flow that is found is kept as a *spare* copy.
4. A missing disk, segment or journal frees nothing. A start that lacks one also keeps each unfinished flow as a spare, since the rest may be there.

No refetch touches a spare. Once whole, it is served like any copy that [proves to be the verdict's](../docs/sources.md#after-the-verdict). The rest go with their coflow.
A merge starts from the records of the journal with the most starts behind it, and adds the registers and releases that only another has. The host then catches up as it does from an older disk.
A header keeps 1,024 ancestors, and an older journal is merged like one that it has never seen.

A journal of another host or cluster is refused, by the name of its directory. Journals belong together if they descend from one store, or share a key of the host.
Directories that have none of the host's keys, or of those that `$STATE_DIRECTORY` remembers, are taken only if no listed directory is missing or empty. That lets disks move to a new machine.

### Without the journal

Segments describe themselves, empty flows included, through punches and compactions. So a start whose journal is damaged, absent, behind that of a missing disk, or not that of some segments,
finds the flows in them. One that the index cannot take as it is becomes a spare. Records are not in the segments, and come back from the other keepers.
Flows of a coflow that no host remembers are [kept](../docs/verdicts.md), and listed under its ID. Those that were compacted, or written before format 4, get a new ID, by which an operator can release them.

What 0.3.0 has punched or compacted does not describe itself, so the first start after it, has those segments rewritten, in the background, and its empty flows too. `handovers_left` counts them, and the log says so if they wait for room.
A start without the journal frees nothing that it cannot account for, as in a segment that has yet to be. It leaves a `.kept-from-` file, and each start logs it.
Those bytes are read again if a directory whose journal has them is listed again. To free them, remove that file and restart.
While a disk has no room for that file, the host serves what it has found, and writes no journal, as on a [full disk](../docs/storage.md#faults).

## Copies with no time of birth

Since 0.7.0 a mark has a digest of its file's handle if there is no time of birth, on NFS, ext2 to ext4 and XFS. Unlike an inode's number, a handle has a generation, so a copy that takes its deleted original's inode still differs.
A file is the original if either number matches, so a kernel that begins to give times of birth makes no copy of it. Other file systems' handles may change with each mount, and are not used.
We tested ext4 with small inodes, and no NFS. A server that changes its handles makes its directories count as copies once.
