# The daemon's restart of itself hung on a disk that had been replaced

**Found by** a tester of the fix for [a restart past a hung disk](restart-hangs-on-hung-disk.md).

**How it showed.** A hung disk was unmounted lazily, and an empty one mounted in its place. Or one of the `roots` hung, and the journal's disk came late. The daemon stayed in `exec`, with no socket.

**Cause.** The daemon avoided `exec` only for disks that hung as the store closed. A replaced disk's calls had been written off, though their threads still waited. Calls on roots are not counted at all.

**Fix.** Calls that are written off are counted until they end, and while there is one the daemon boots again without `exec`. The new disk stays in use.

**Cost.** The old boot's idle threads stay.

**Open.** A call on a root that hangs still holds up `exec`. Those are made in many places, and no fix was tried.

**Tests.** `restart_hangs_on_replaced_hung_disk.py`, also with `--late`, and `restart_hangs_on_hung_root.py`, which is expected to fail.
