# A sender is told that it may go while it has forgotten what it sent

**Found by** the tester of the operator's tools, in three forms.

**How it showed.** `tagflow leave` or `drain --wait` ended at once, and a flow whose receiver's copy was dead or damaged was lost. The sender had been killed within 0.1 s of the verdict, or restored from a backup of a drained host, or had a new disk and a plain drain.

**Cause.** Only a host that knew of a loss asked the keepers for its roles, and only for a move. A sender's record is written lazily, so a crash loses it with no sign. A stored word that the host may stop also went round the search.

**Fix.** Every boot but a newcomer's begins in doubt, and any drain counts that until the search has ended. The stored doubt and the list of signs are gone. A steward that answers `overloaded` is asked again.

| Option | Why not |
|---|---|
| The verdict waits for the sender's record | One more sync in every stage |
| Search only after a stop that was not clean | It needs a record of clean stops, which a snapshot brings back too |

**Cost.** The first drain in a boot has the keepers read every live manifest once. It waits while any group lacks its keepers, as after a power cut that has killed one. `leave --now` does not.

**Tests.** `crashed_sender_forgets_its_part_and_leaves.py`, `restored_drain_lets_sender_leave_with_last_copy.py` and `plain_drain_of_emptied_sender_ends_at_once.py`.
