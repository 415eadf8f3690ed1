# After an upgrade, groups never moved if a quorum had once been declared destroyed

**Found by** a design review, and shown by a tester of the operator's tools.

**How it showed.** After a join, 16 groups never moved, `tagflow leave` never returned, and a few complete coflows answered `unavailable`.

**Cause.** A `Destroyed` entry had come to note in the chain that a quorum was given up. A host that replayed an old entry noted that, and one with a later snapshot did not. The second then refused every copy from the first.

**Fix.** `Destroyed` does what it did. A new kind of change, `GivenUp`, notes the quorum and refills groups with no voter left. So a declaration under an earlier release marks no IDs, as before.

**Tests.** `upgrade_after_destroyed_quorum_stops_moves.py`. `the_records_of_each_released_format_say_what_they_said` replays every kind of change, and compares the result with 0.7.0's snapshot.
