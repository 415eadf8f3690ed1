# An expired ID was admitted again

**Found by** following up earlier suspicions.

**How it showed.** An ID that was dated three hours ahead expired. After 270,000 other releases it was admitted again. So was an ID with the right date, once the clocks went back.

**Cause.** Tombstones were dropped in order of burial, and the low-water mark that stands for them is not raised over an ID from the future. It also bound only IDs that were old by the clock.

**Fix.** A tombstone is dropped only if it is among the earliest quarter by date, and otherwise stored again. The mark is raised over all that are dropped. A keeper is blank for an ID below that mark if the ID is old by the clock, or older than most of its tombstones.
The second needs no clock. We did not trust the mark by itself, because earlier releases let a fast clock raise it, and that would shut out new IDs.

Raising the mark over future IDs would have let one fast client shut out all others. For the same reason at most half of the tombstones may be dated ahead, and further such IDs stay as records.

Two first versions were wrong. One went by the keeper's own clock, so a slow keeper would have found all IDs ahead, and filled up. It now also goes by the latest tickets. The other refused to release an unused ID that is over a day ahead, and the soak found that in 22 seeds of 2,000.

**What is left.** With 131,072 tombstones ahead on a keeper, a further ID that is over a day ahead leaves none, [unless it was admitted](id-of-fast-clocks-is-admitted-again.md). It is refused until the day before its date, and could then be used for the first time. State is bounded, so something must give: holding its record would let
one wild clock fill the keepers for years, and a mark for its date would let any tenant shut out all clients' own IDs from then on.

**Cost.** Tombstones have an index, and take about 17 MiB where they took 8. A tenant with over 131,072 expired IDs that are still ahead holds their records, up to its portion of `max_records`.
If all clocks are fast for 262,144 releases on a keeper and are then put right, clients' own IDs get `expired` until the date has caught up: that is just what clocks that go back look like. Issued IDs are admitted.

**Tests.** `tests/faults/wrong/future_id_is_admitted_again.py`, `revival::an_expired_id_is_not_admitted_again_whatever_its_date_or_the_clocks`, `revival::no_number_of_ids_that_are_dated_ahead_shuts_out_new_ones`.
