# A start from a lagging journal deleted saved flows

**Found by** following up earlier suspicions.

**How it showed.** One disk's copy of the journal could not be written while its segments took flows. After a start without the other disk, and one with both, 8 to 18 of 30 flows were gone.

**Cause.** Holes are punched once every *working* copy knows. The stale copy led, and its scan stopped at the first hole: see [damaged-journal-deletes-flows](damaged-journal-deletes-flows.md).

**Fix.** The same. Not to punch on such a disk would have kept it from freeing anything for as long as its journal failed.

**Tests.** `tests/faults/wrong/lagging_journal_deletes_flows.py`, and `a_start_from_a_copy_that_lags_frees_nothing_that_is_in_use`.
