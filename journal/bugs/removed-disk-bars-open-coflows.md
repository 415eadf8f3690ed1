# A properly removed disk counts as a lost journal

**Found by** the tester of the operator's tools. 0.5.0 does not have it.

**How it showed.** A disk was removed while a third was away. The next start had only the third at first. A lone host's open coflow answered `conflict` for good.

**Cause.** The removal deleted the disk from those that the journal expects, and recorded nothing. The third disk's journal brought it back.

**Fix.** The removal deletes the directory's `reached-` files, so that any release gives it a new ID if it is used again. Only once that is synced does the journal record the old ID as retired, and a retired ID is never missed. 0.5.0 passes the entry on unused.

**Rejected.** To record it without taking the ID away. An old journal could then have hidden the loss of a disk that had been added again.

**Cost.** A disk that is dead when it is given up keeps its ID, so the same steps still give `conflict` there (`given_up_dead_disk_bars_open_coflows.py`, which is expected to fail).

**Tests.** `removed_disk_bars_open_coflows.py`, `a_removed_disk_is_not_missed_for_one_that_was_away_until_it_is_added`.

**Since 0.7.0** [the roster of disks](../roster-of-disks.md) has replaced this mechanism and ended what was left, and the tests pass.
