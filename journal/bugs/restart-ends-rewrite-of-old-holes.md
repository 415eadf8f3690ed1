# A restart ended the upgrade's rewrite for good

**Found by** tests of the store's fixes.

**How it showed.** A host was restarted soon after its upgrade, and later lost its journal. All 32 of its older flows gave `data_lost`.

**Cause.** Only memory said which segments were [to be rewritten](old-holes-hide-flows.md), and only the first start could tell.

**Fix.** That start leaves an empty `.to-rewrite` file beside each, which goes with the segment.

**After a roll-back,** 0.3.0 leaves the `key-` files in place, so a second upgrade did not know that it had run. To tell by the segments would take a read of every frame's header at every start.
But 0.3.0 moves the journal's count on by a boot and leaves [its note](backup-over-lone-host-deletes-segments.md) behind, and that now tells. The note follows the marks, so a crash within the first start loses none.
A crash between a boot's first write and its note costs one needless rewrite of the segments with holes.

**Left.** A compaction takes at most half of a disk's free space, so on a nearly full disk the rewrite waits. Nothing said so at first. Now the first compaction of a boot that cannot fit any of those segments warns in the log, with the bytes that it needs.

**Tests.** `restart_ends_rewrite_of_old_holes.py`, and `second_upgrade_leaves_old_holes.py`. `full_disk_stalls_rewrite_in_silence.py` has the warning.
