# Cancelled coflows passed the quota

**Found by** tests of the verdicts. Under a quota of 20 MB, a tenant that cancelled coflows in mid-transfer stored 28 to 41 MB.

**Cause.** A failed coflow's charge was frozen at its synced bytes, and those that had been received still reached the disk.

**Fix.** The coflow keeps its whole charge until the transport has closed it and said how much had arrived. Keeping the whole charge for good was
simpler, but an abandoned coflow would then reserve its declared size until its release.

**Cost.** A failed coflow's room is free one exchange with the transport later.

**Test.** `cancelled_coflows_pass_quota.py`.
