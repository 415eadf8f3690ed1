# Four lost voters of six left sound flows unreadable for good

**Found by** reading, and shown by the tester of the known issues.

**How it showed.** Four hosts were lost with their keys. No command brought back a status, a read or a new coflow, where 0.4.0 only needed their lines removed.

**Cause.** `hosts destroyed` refused a quorum, since that may have chosen verdicts alone.

**Fix.** It takes one for ten minutes after `restore accept` on that host. The survivors then move the group. A verdict that any of them has stands, and the [undecided coflows get none](one-stale-keeper-hides-a-restore.md).
The plain command still refuses, or both sides of a cut could declare each other. So the script gained the declaration after its `restore accept`.

**Cost.** What only the lost quorum knew is gone: such an ID is `not_found`, and a release can be undone. A verdict that reached only the survivors, and that the lost quorum then overruled, cannot be told from a chosen one.

**Tests.** `four_lost_voters_block_reads_for_good.py`, `control/lost_quorums.rs`.
