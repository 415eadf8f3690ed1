# A tenant that listed root on one host sent files outside its roots from another

**Found by** tests of the fixes to sources.

**How it showed.** The tenant had `users = [0]` only on the calling host, and read another team's file on the sender.

**Cause.** [My second fix of root's rights](roots-reroute-fails-coflow-on-old-sender.md) gave user 0 the host's roots wherever the sender did not list it in the tenant.

**Fix.** That widening is gone. Whoever names a source, it must lie under the roots of the coflow's tenant, as in 0.3.0.

**Cost.** Root cannot give another tenant's coflow a file from outside that tenant's roots. That would take a new kind of source, and so two releases.

**Test.** The script `listed_root_leaves_tenants_roots.py`.
