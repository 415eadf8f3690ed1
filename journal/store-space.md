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

## The rules in detail, in 0.5.0

A segment is freed as soon as nothing in it is needed. A store that is writing keeps the files of full segments as *blanks*, and writes its next
segments over them, which is quicker than allocating space. Blanks count as used, take at most 1/32 of the free space, and go back to the file system if they are not
overwritten within about 5 s. A file that any program has open, or that has a second name, is removed instead.

Where released coflows share a segment with
live ones, their space is punched out within about 5 s, or at once if it is more than 1/32 of the
free space. Gaps under 16 KiB cannot be punched, and on some file systems none can. Nor is the header or table of a frame that is partly in use. So a segment that is still more than half
waste has its live bytes moved to a new one, once that frees 256 KiB on the host. Flows therefore hold at most about twice their size, and 80 bytes for each extent.
A compaction waits until it has room, and passes `storage.max_bytes` only for a segment that would else never fit, as one from before that limit. What it borrows counts against no coflow. Released space counts as free only once it is.
A write is padded to 4 KiB, and nobody reserves room for that. Where padding is over 1/64 of a segment it counts as free, and is compacted away once the rest of the room is no larger. A segment is closed at a quarter of its file system's free space, so that a compaction can move it. Because segments are sparse, measure them with `du`, not by their lengths.
