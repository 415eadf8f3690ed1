# A cancelled drain returns with a late disk (open)

**Found by** the tester who checked the last record against the promises, in two runs under load. 0.5.0 has it too.

**How it shows.** A host is killed within a second of `drain --cancel`, and starts with one disk late. It refuses new coflows until the cancel is repeated.

**Cause,** by reading. The cancel is synced to one journal, and a drain in any journal counts.

**No fix was tried.** The cancel would have to wait for every journal.

**Test.** `cancelled_drain_returns_with_late_disk.py` is expected to fail.
