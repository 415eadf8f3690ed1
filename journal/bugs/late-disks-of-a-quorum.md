# A quorum's late disks lose complete coflows

**Found by** the tester of the fixes to late disks and leases.

**How it showed.** Three stable hosts restarted with a new second disk, and their first was mounted 3 s late. A fourth host ran on. Its complete coflows stayed `not_found` with every disk back. With two late keepers of three, and a third that had missed the verdict, a complete coflow answered `conflict` for good. 0.5.0 has both, and answers `cancelled` in the second.

**Cause.** `lacks_witness` in `keeper/returned.rs` waited for a missing disk only in a group of one voter, so these hosts voted as if wiped. A running peer gave them the chain, so they did not restart from the late disk either. What they wrote had a later ballot, which a merge prefers to the disk's record.

**Fix.** A host that has no chain and misses a disk neither sends nor takes control datagrams. It is down to its peers, stores nothing, and so [starts again](late-disk-leaves-host-empty.md) from the disk when that comes. A restart meanwhile finds the same state, so nothing new is recorded, and 0.5.0 has nothing to misread.

To silence only the keeper was considered. The host would have stored a chain, and the disk's root vote and drain would have had to be merged into a running boot.

**Cost.** A new or wiped host with a dead disk joins only once that is given up or off its list. Its warning says so.

**Tests.** `late_disks_lose_complete_coflows_for_good.py`, `late_disks_give_second_verdict.py`, `keepers_whose_only_journals_are_away_are_silent_and_store_nothing` and `a_host_with_no_records_catches_up_once_its_missing_disk_is_given_up`.
