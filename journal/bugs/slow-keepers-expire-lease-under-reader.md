# Stalled keepers let a lease lapse under a reader

**Found by** tests of verdicts. Three keepers' disks stalled for 12 s, and a coflow with a lease of 5 s was deleted under its reader.

**Cause.** The reader's renewal waited at the steward for a write, no other was sent meanwhile, and the keepers still answered probes.

**Fix and cost.** Those of [the lease without a quorum](lease-lapses-without-quorum.md).

**Test.** `slow_keepers_expire_lease_under_reader.py`.
