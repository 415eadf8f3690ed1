# A restored coflow outlived its lease

**Found by** the second tester of the membership fixes.

**How it showed.** After its keepers were restored, an open coflow with a lease of 5 s kept its bytes for good.

**Cause.** To give it no verdict, its steward had stopped looking at the lease too.

**Fix.** A lease that someone chose runs as before. A first try also let the default lease release a record with no flows, which may only have forgotten them.

**Tests.** `restored_coflow_outlives_its_lease.py`.
