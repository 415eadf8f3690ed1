# `drain` hung on a host whose disk had failed

**Found by** tests of the operator's tools.

**How it showed.** It printed nothing and never ended.

**Cause.** The call waited for its record's sync with no deadline.

**Fix.** It fails with the disk's fault, or after the call timeout, and says that the drain is in force but not stored. The first version answered `unavailable`, which the command repeats in silence for a minute. It is now `no_space`, as for a coflow on that disk.

**Tests.** `tests/faults/stopping/drain_hangs_on_failed_disk.py`.
