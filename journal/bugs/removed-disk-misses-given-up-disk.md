# A removed disk's journal makes open coflows answer `conflict`

**Found by** a tester of the fix for [removed disks that counted as lost journals](removed-disk-bars-open-coflows.md). 0.5.0 does not have it.

**How it showed.** One of a lone host's three disks was removed, and stayed listed. A second died and was given up, or its removal was interrupted by a kill. At the next start the last disk came late. With no record lost, an open coflow answered `conflict`.

**Cause.** The first disk's journal, as it was at its removal, expects the second's ID. Only a record that the ID is retired overrules that. None is written for a disk that is down, and a kill can come between the loss of the ID and the record.

**Open.** No fix was tried. To retire the ID of a disk that cannot be written would hide that disk's loss if it were added again, which is worse than a needless `conflict`. To drop an expectation that a later journal lacks needs a new rule for merging headers, in mends too, and after 0.5.0.

**Tests.** `removed_disk_misses_given_up_disk.py`, which is expected to fail, also with `--kill`.

**Since 0.7.0** [the roster of disks](../roster-of-disks.md) has replaced this mechanism and ended what was left, and the tests pass.
