# Empty flows give `data_lost` after the journal is damaged

**Found by** the tester of the store's fixes.

**How it showed.** After a flipped bit, a shuffle's empty partitions could not be read, since its source was gone.

**Cause.** An empty flow has no extent, so nothing keeps its frame from a punch or a removal, and it then exists only in the journal.

**Still open,** and not yet tried. Its entry could hold its frame as an extent does, and be moved with the others. Or a receiver could take a missing flow for empty if the verdict's sum then comes out right.

**Test.** `empty_flow_lost_with_journal.py`.
