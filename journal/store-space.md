# Counting and reclaiming the store's space

## The problem

Four faults had one root: the store counted the space that it meant to hold, not what the file system held.

- After a restart, every segment counted at its full length until it was punched again, and a reserved coflow failed meanwhile.
- A punch counted as done when it was planned. Where the file system cannot punch, a cap of 100 MiB held nothing back.
- A flow of one byte pins its block and any gap under 16 KiB beside it. A tenant with a quota of 128 KiB filled a store of 12 MiB.
- A flow resumes at its first gap, and what lay beyond stayed beside its second copy.

## Options for the small flows

| Option | Verdict |
|---|---|
| Charge each flow 20 KiB of its quota | It bounds the harm, but a shuffle of a million small flows would need a quota 100 times its size. It does nothing without holes. |
| Punch every block | 4 KiB for each byte is still 4,096 to one, and the file system fragments. |
| Move what is left | Chosen. It also serves file systems without holes. |

Only the last was built. A closed segment that is over half waste after punching is copied out, so a move never writes more than it frees.
It waits until 256 KiB would be freed, or a store with one tiny flow would copy it for ever. Holes wait four seconds first, in which most
small flows are released anyway.

Moved bytes go to frames that list no piece, and count only once the journal has the move. So recovery can never take them for new
pieces, and a crash leaves a segment that nothing points at. A read that fails after a move looks its bytes up again.

The 500 one-byte flows now hold under 0.1 MiB, and the store without holes under 1 MiB.

## The rest

A start asks the file system where each segment's holes are, and a punch counts when it has succeeded. Asking took tmpfs 50 ms
for each GB, so a file whose blocks cover its length is not asked. Recovery drops what lies beyond a flow's first gap, and new pieces
wait for the snapshot that says so.

## Unmounted and read-only disks

Space was measured through the directory's handle and files were made by its path, so after an unmount the store filled the disk
beneath while it watched another. Everything now goes through the handle. Reads opened files for writing, which is all that made a
read-only disk refuse them at first. The deeper cause was the boot after each failed write, which such a disk cannot pass: see
[several-disks.md](several-disks.md).
