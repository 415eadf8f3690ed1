# An operator's source was judged by the rights of the coflow's owner

**Found by** tests of the clients.

**How it showed.** Root gave a team's coflow a stand-in with a file of mode 600, and the coflow failed with `source_forbidden`. And a token with
`operator = true` and roots of its own added a file from outside them to one of root's coflows, and read it.

**Cause.** A source carries only a user ID, and the sender chooses roots by the coflow's tenant, which need not be the caller's.

**Fix.** `steward/rights.rs`. In another tenant's coflow only root and the daemon's user may name or move sources. The steward stores those that they name
as user 0's, who may send any file under [the tenant's roots](listed-root-leaves-tenants-roots.md).

**Cost.** Other operators can no longer add batches to another tenant's coflow, or move its senders. To allow it, a source would have to carry a tenant, which changes the stored log.

**Tests.** The script `operator_reroute_judged_as_owner.py`, and `root_is_kept_to_a_tenants_roots_whether_or_not_it_is_listed`.
