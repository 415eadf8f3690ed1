# A restart ended the upgrade's rewrite for good

**Found by** a tester of the store's fixes.

**How it showed.** A host was restarted soon after its upgrade, and later lost its journal. All 32 of its older flows gave `data_lost`.

**Cause.** Only memory said which segments were [to be rewritten](old-holes-hide-flows.md), and only the first start could tell.

**Fix.** That start leaves an empty `.to-rewrite` file beside each, which goes with the segment.

**Left.** After a roll-back, 0.3.0 leaves the `key-` files in place, so a second upgrade does not know that it has run. The script shows that with `--back`.
To tell by the segments would take a read of every frame's header at every start. A crash within the first start can also leave segments unmarked.

**Test.** `restart_ends_rewrite_of_old_holes.py`.
