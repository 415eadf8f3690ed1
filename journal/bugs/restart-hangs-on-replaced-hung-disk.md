# The daemon's restart of itself hung on a disk that had been replaced

**Found by** a tester of the fix for [a restart past a hung disk](restart-hangs-on-hung-disk.md).

**How it showed.** A hung disk was unmounted lazily, and an empty one mounted in its place. Or one of the `roots` hung, and the journal's disk came late. The daemon stayed in `exec`, with no socket.

**Cause.** The daemon avoided `exec` only for disks that hung as the store closed. A replaced disk's calls had been written off, though their threads still waited. Calls on roots are not counted at all.

**Open.**

**Tests.** `restart_hangs_on_replaced_hung_disk.py`, also with `--late` and `--root`.
