# An upgrade bars a lone keeper's open coflows after a proper disk removal

**Found by** the tester of [the wait for a quorum's late disks](quorum-starts-on-older-disks.md).

**How it showed.** 0.5.0 removed or replaced a disk in its last run. At the upgrade another was new, or mounted late. Open coflows answered `conflict` until released. Nothing was lost. The change for that wait brought it.

**Cause.** If a listed directory has no journal at the upgrade, `renew_expectations` expects every disk that 0.5.0 last used and that is not at hand, removed ones included.

**Open.** 0.5.0 records removals by path and disks by ID, with no link between them. To set the count of one against the other was considered. A dead disk that was given up in an earlier run is a removal with no ID, and would excuse a disk that is really lost, which gives a second verdict. For the late disk alone, the expectations could be dropped once every listed directory has shown a journal. That has not been tried. `docs/upgrades.md` says to change no disk in that restart.

**Test.** `upgrade_after_disk_change_bars_open_coflows.py`, expected to fail.

**Since 0.7.0** [the roster of disks](../roster-of-disks.md) has replaced this mechanism and ended what was left, and the tests pass.
