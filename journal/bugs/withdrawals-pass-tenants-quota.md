# Withdrawals grew every keeper past a tenant's quota

**Found by** the tester of load.

**How it showed.** A tenant with a `max_bytes` of 100 kB withdrew 150,000 batches that it had never added. Each keeper grew by 48 MiB.

**Cause.** A drop counted as no bytes of manifests.

**Fix.** Each counts for the 350 bytes that it takes. Only the withdrawal of a batch that was never added is refused, since any other frees bytes.

**Cost.** A tenant with many dropped batches reaches its limit on manifests sooner.

**Test.** The script `withdrawals_pass_tenants_quota.py`.
