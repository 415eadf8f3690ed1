# Empty flows give `data_lost` after the journal is damaged

**Found by** tests of the store's fixes.

**How it showed.** After a flipped bit, a shuffle's empty partitions could not be read, since its source was gone.

**Cause.** An empty flow has no extent, so nothing keeps its frame from a punch or a removal, and it then exists only in the journal.

**Fix.** An empty flow has an *anchor*: the place of its piece, as an extent of no bytes. That keeps its frame's header and table, and a compaction moves it with the other pieces.
A snapshot records it as a `Move` onto itself, which 0.3.0 ignores, so the format is the same. Among the flow's extents it would have made 0.3.0 panic after a roll-back.

The other way was to take missing flows for empty if the verdict's sum then comes out right. That fails as soon as one flow with bytes is lost too.

**Cost.** An empty flow holds up to 80 bytes of disk until its release, and 40 more of memory. Every flow takes 8 more.

It missed [those that 0.3.0 had saved](old-empty-flows-stay-tied-to-journal.md).

**Tests.** `empty_flow_lost_with_journal.py`, and `empty_flows_are_found_without_the_journal_and_freed_with_their_coflow`.
