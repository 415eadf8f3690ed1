# Slow keepers admitted an ID twice, though the client's host had the right time

**Found by** a test for the known issue of slow clocks, which was given one host with a right clock.

**How it showed.** All keepers went back to backups from 30 hours before, with their clocks. A client repeated a submission that only their lost state had, at a host whose clock was right. It was admitted again at once. The known issue had said that this takes until the clocks are within a day of the ID's date.

**Cause.** Only keepers' clocks dated the loss, and they put it over a day before the ID. The refusal of IDs that are a day ahead needs the steward's clock to agree, and that one was right.

**Fix.** A promise gives the loss's age, which no wall clock counts. The steward counts that back from its own clock too. Nothing of that is stored, and it bars only an ID with no record. Keepers note every issued ID while a loss is young, since a steward may bar what they would not.

**Cost.** After a lost quorum, a host whose clock is fast refuses IDs that other machines have dated for that much longer than a day.

**Test.** `a_client_beside_a_right_clock_gets_no_id_admitted_twice_by_slow_keepers`.

**A second fix.** With the called host gone back too, the ID was admitted as soon as it was within a day of the clocks. The manual says that no own ID is admitted for a day, and that day is now counted in running time alone. With right clocks this refuses only IDs that are dated ahead. The test is `for_a_day_after_a_loss_no_clock_lets_a_forgotten_id_in`.

**Left.** The repeat may come over a day after the loss, with all those clocks still slow. Then no machine that takes part [can tell the case from a sound one](../lost-quorums.md#clocks-that-are-slow-at-the-loss). A client on that machine has gone back with it, so the repeat has to come from another machine, or from a client that keeps its IDs elsewhere.
