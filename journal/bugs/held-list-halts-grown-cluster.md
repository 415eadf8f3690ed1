# A held list of five or fewer halted a grown cluster

**Found by** tests of the changes to host lists. It was a regression of [holding the previous list](hosts-added-beside-dead-one-refuse-ids.md).

**How it showed.** Four hosts grew to ten while one was dead. Three retention times later a second died, and every call got `unavailable`, on complete coflows and issued IDs too. After growth from two, with one added machine that never started, either old host's death did the same.

**Cause.** Every term needs a quorum under a held list, and one of five or fewer cannot do without two hosts.

**Fix.** A list is held only if it bears every outage that the present one is promised to: it has as many keepers, none of its hosts was removed, and it outlasts the same racks. Any other ends as it did before lists were held, once enough hosts have passed on what they keep. Nobody is sure of more than then, so no ID can be admitted twice.

**Cost, and still open.** For those lists the earlier bug is back: some of clients' own IDs wait until the dead host is back, replaced or removed. A held list of six can still halt all calls if three of its hosts are down, which is past the promise.
Asking the held list only about IDs of which the new keepers are unsure would serve both. It changes the register's quorums, and was not tried.

**Tests.** `lineage::a_list_that_bears_fewer_faults_is_not_held` failed without the fix. `a_small_cluster_that_grows_beside_a_dead_host_refuses_no_id` is expected to fail. The clauses on racks and removed hosts have no test of their own.
