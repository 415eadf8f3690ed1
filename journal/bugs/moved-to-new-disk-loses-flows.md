# Moving segments to a new disk deleted saved flows

**Found by** tests of the store.

**How it showed.** With no fault, an operator moved `segment-*` to a new directory and took the old one off the list, in one restart. The daemon removed the segments, and said nothing.

**Cause.** With no journal the store counted as new, and freed all that its scan could not find: see [damaged-journal-deletes-flows](damaged-journal-deletes-flows.md).

**Fix.** The same. A store that finds segments and no journal also says so, and draws no lineage, so that the old directory is taken up if it is listed again.

That saved the flows, and still lost the records, which a lone host cannot get back. So a clean stop also gives the journal's files second names that match `segment-*` (`carry.rs`), and the documented step moves them too.

**Tests.** `tests/faults/wrong/moved_to_new_disk_loses_flows.py`, `the_journal_goes_along_with_the_segments_after_a_clean_stop` and `flows_behind_holes_and_moved_flows_are_found_without_the_journal`.
