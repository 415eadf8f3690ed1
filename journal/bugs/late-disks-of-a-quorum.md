# A quorum's late disks lose complete coflows

**Found by** the tester of the fixes to late disks and leases.

**How it showed.** Three stable hosts restarted with a new second disk, and their first was mounted 3 s late. A fourth host ran on. Its complete coflows stayed `not_found` with every disk back. With two late keepers of three, and a third that had missed the verdict, a complete coflow answered `conflict` for good. 0.5.0 has both, and answers `cancelled` in the second.

**Cause,** by reading. `lacks_witness` in `keeper/returned.rs` waits for a missing disk only in a group of one voter, so these hosts vote as if wiped. A running peer gives them the chain, so they do not restart from the late disk either. What they write has a later ballot, which `take_back` and `later_slot` prefer to the disk's record.

**Open.** No fix has been tried. One to try: a keeper whose journal may be on a listed disk that is away counts as silent, and not as wiped, until the disk comes or is given up.

**Tests,** expected to fail: `late_disks_lose_complete_coflows_for_good` and `late_disks_give_second_verdict`.
