# A host sent saved flows for a tenant that it does not list

**Found by** the tester of the guards.

**How it showed.** It fetched, stored and sent 20 MB for a tenant that a reload had removed.

**Cause.** Only sources that name files met the tenant's confinement.

**Fix.** A source without files is judged before and after it is opened, and is opened again when a reload takes anything from its tenant.

**Tests.** `unlisted_tenant_sends_saved_flows.py`.
