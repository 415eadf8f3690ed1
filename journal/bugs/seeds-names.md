# Machines could not join or return through a name

**Found by** the tester of deployments.

**How it showed.** A name with an IPv4 and an IPv6 address made the machine exit, and so did one with 120 dead addresses. After a renumbering a host exited for want of a route to its first contact. A host of a cluster that had since been founded anew said nothing at all.

**Cause.** A machine took its own address from the resolver's first answer, and later from a file that is never written again. It tried two seeds a second. Nothing warned a host that merely found nobody.

**Fix.** It tries IPv4 and then IPv6, and doubles the seeds that it knocks at while none answers. It goes by the route to its seeds at every start, and by its old contact only if that fails. After 15 s with no peer it warns.

**Tests.** `dual_stack_seed_never_joins.py`, `seed_name_with_dead_addresses_fails_join.py`, `renumbered_host_goes_by_its_first_contact.py` and `host_of_former_cluster_passes_for_healthy.py`.
