# A source on an unmounted disk counted as gone

**Found by** reading [an earlier fix](unreadable-source-counts-as-gone.md), and then shown on real daemons.

**How it showed.** A complete coflow's only copy was damaged, and the sender's source disk was unmounted. Reads gave `data_lost`, and a drain let the sender go. So it was with another disk in its place, a mount over its folder, and another file beneath the mount.

**Cause.** Nothing recorded which disk a source had been on.

**Fix.** A sender notes each disk that it opens a source on, with the span of the tickets that have used it. A source counts as gone or changed only if no other such disk may have its path. Otherwise readers get `host_lost`, and the drain names the mount point. The right bytes are taken from any disk.

| Option | Why not |
|---|---|
| A note for each source in the journal | A write for each coflow at each sender, and `final` sources have none today |
| A list of the mounts below the roots, with the times at which they went | It compares a steward's clock with the sender's, and cannot tell one disk from another without touching each |
| A disk is known by its top directory's birth alone | Built first. Ext4 keeps whole seconds there, and one run of ten took a disk for its twin |

**Cost.** One more `statx` for each file, and one small synced write in 30 s for each disk in use, on a thread of its own. If a volume has gone for good and a flow's copy is lost too, the drain waits for an operator.

**What it misses.** Testers found [four more ways](source-out-of-sight-counts-as-gone.md), which are fixed. It still misses these: sources that an earlier release opened, a link that lies on the absent disk and leads to another, and a host that has lost its `disks.json`.

**Test.** `sender_leaves_while_its_source_is_unmounted`.
