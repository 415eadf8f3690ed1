# A former operator went on holding another tenant's lease

**Found by** the tester of the guards.

**How it showed.** After a reload took away a tenant's rights, its hold still pinned another tenant's bytes and quota, also after a restart.

**Cause.** The hold's file had the rights that its caller once had.

**Fix.** A hold works out its rights from the present tenants each second. A new token does not end it, since changing one must not delete a running job's flows.

**Test.** `revoked_operator_goes_on_holding.py`.
