# A clock that had been fast left keepers unsure of new IDs

**Found by** trying to break [the fix for expired IDs](future-id-is-admitted-again.md), which caused it.

**How it showed.** One clock was three hours fast for 5,000 releases. After it was put right and all hosts had restarted in turn, clients' own IDs waited for one dead host of six.

**Cause.** The fast host held back tombstones up to a date in the future. To be safe from clocks that go back, a keeper believed that if it had enough later tombstones, and passed it on.

**Fix.** A keeper that recalls says which IDs are old by its own clock, and peers hold back no others. So it has no need to believe a later date, and believes an earlier one whatever its clock does afterwards.

**Cost.** A host whose clock is slow gets more tombstones when it starts.

**Tests.** `tests/faults/stopping/fast_clock_leaves_keepers_unsure_of_new_ids.py`, `revival::a_clock_that_was_fast_leaves_no_keeper_unsure_of_new_ids`.
