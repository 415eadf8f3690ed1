# A holder whose disk hung or had died was called whole

**Found by** a tester who followed earlier testers' leads.

**How it showed.** One of a holder's two disks hung, or its only one shut down while idle. The status had no `at_risk`, for ten minutes in the first case. Without the other holder, flows were lost. An open coflow also completed on such a copy.

**Cause.** A holder answered from its index. A disk that gave errors had its flows reported as lost, and one that hung only got a line in the log. An idle disk was not touched until the host next wrote.

**Fix.** A holder [reads from its disks](../wholeness.md) before it answers. The store reports the flows of a hung disk as lost once two reads there have hung too, so they are fetched again with no reader and no status.

The same mistake let a sender leave on a read-back from before its voucher's disk died, which we found by reading.

A second tester then lost a lot whose flows were all empty. With no extent to read, the probe only listed a directory, which the cache answered. It now reads the first block of a journal from the device, since that is where empty flows are.

**Tests.** `dead_disk_with_empty_flows_counts_as_whole.py`, `holder_with_failed_disk_counts_as_whole.py`, `hung_disk_keeps_saved_flows_unrepaired.py`, `tests/control/wholeness.rs`, and the walk's steps `Die` and `Trust`.
