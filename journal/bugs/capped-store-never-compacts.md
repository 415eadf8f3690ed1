# A store near its cap never compacted older segments

**Found by** tests of the store's fixes.

**How it showed.** Segments from before the cap, or from 0.3.0, held 29 MiB for 6.9 live, and a coflow got `no_space`.

**Cause.** [The fix for compactions' room](release-fails-reserved-coflow.md) took only segments that fit under the cap, and kept room only for those of its own size.

**Fix.** If no sparse segment fits, and nothing else is under way, one is moved all the same. A compaction also stops at about a segment's size, so that its own output fits later.

**Cost.** Segments then pass `max_bytes` for a moment, by that one's live bytes. 0.3.0 did so at any compaction. To move it in parts would need holes, which some file systems cannot punch.

**Test.** `capped_store_never_compacts.py`.
