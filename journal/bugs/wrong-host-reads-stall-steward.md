# Reads at the wrong host stalled the steward

**Found by** tests of an earlier release. With 500,000 extents in the manifest, each `wrong_host` took the steward's engine 57 ms.

**Cause.** Each answer unpacked the whole batch.

**Fix.** The steward keeps the receivers of each batch that it has been asked about, until the next reroute: 2 bytes an entry and 8 a group.

**Tests.** `wrong_host_reads_stall_steward.py`.
