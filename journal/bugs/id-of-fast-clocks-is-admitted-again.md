# An ID that fast clocks had admitted could be used again

**Found by** the work that fixed [expired IDs](future-id-is-admitted-again.md), as a limit of that fix.

**How it showed.** A keeper held 131,072 tombstones from the future. Its clock was two days fast while a coflow completed, and was put right. When that coflow's date came, its ID was admitted again.

**Cause.** Past half of the tombstones, an ID that was over a day ahead left nothing, so that no client could have the low-water mark raised into the future.

**Fix.** A client can only release such IDs, unused. To admit one takes a host whose clock is wrong. So an admitted ID always leaves a tombstone, and only unused ones are dropped.

| Considered | Why not |
|---|---|
| Hold its record | An hour of fast clocks could fill `max_records` for years, and stop issued IDs too |
| Store the spans of dates that were dropped | They would have to pass to new keepers, and one fast client's span would refuse everyone's IDs when it came |
| Refuse such IDs while keepers have no room | One slow keeper finds every tombstone ahead, and would refuse all |

**Cost.** Admitted IDs can now take the tombstones that are ahead past three quarters. The mark then rises into the future, and clients' own IDs get `expired` until the date has caught up, as they already did if most clocks were fast. Issued IDs go on.

**Tests.** `tests/faults/wrong/id_of_fast_clocks_is_admitted_again.py`, `revival::an_id_that_fast_clocks_admitted_leaves_a_tombstone_however_many_are_ahead`.
