# Empty flows that 0.3.0 had saved were still lost with the journal

**Found by** tests of the store's fixes.

**How it showed.** After the upgrade's rewrite a host lost its journal, and its older empty flows gave `data_lost`.

**Cause.** 0.3.0 had freed their frames, so they had no [anchor](empty-flow-lost-with-journal.md) for a compaction to move.

**Fix.** A start that finds an empty flow with no anchor on any disk asks for a compaction, which writes an entry for each.

**Test.** `old_empty_flows_stay_tied_to_journal.py`.
