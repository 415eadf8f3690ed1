# Empty hosts under other racks admitted a client's ID twice

**Found by** the work that fixed [clients' own IDs](client-id-admitted-twice.md), as a limit of that fix.

**How it showed.** The racks of nine hosts were taken off the list. Eight started with empty disks and clocks that had gone back, and the ninth, which remembered every coflow, was down. 22 of 60 complete coflows' IDs were admitted again.

**Cause.** Empty hosts guessed that they were a new cluster from what their list did not show: no `joins`, no racks that bear on the ID, and a date that fits. Racks that are gone leave no trace, so only the date stood in the way.

**Fix.** Empty disks cannot know, but `init` does. It marks the first list with a digest of its hosts and racks, keeps the mark through new keys and addresses, and drops it for good at any other change. An edit by hand no longer matches it.
The shortcut needs that mark. It keeps the other tests only to narrow it, in case hosts are given an old list, which [has no fix](restored-hosts-deny-coflow.md).

To drop the shortcut would have stopped clients' own IDs in every new cluster with a host down. To mark changed lists instead would have missed those that are edited by hand.

**Cost.** A list that was written by hand or by 0.3.0 has no mark. Clients' own IDs then wait until every host has been up once, or is removed. In return, a new cluster with racks no longer waits for a dead host that is not among an ID's keepers.

**What cannot go.** An ID still waits for its own keeper that is down. Five empty disks of a new cluster look just like five that were lost while the sixth remembers. A file that `init` left for the first start alone would be installed again with every replacement.

**Tests.** `tests/faults/wrong/reracked_empty_hosts_admit_id_twice.py`, `lineage::no_clocks_make_empty_disks_admit_a_clients_id_twice_after_hosts_are_added`, `lineage::in_a_new_cluster_with_racks_a_clients_id_waits_only_for_its_keepers`, `a_list_is_the_first_until_its_hosts_or_racks_change`.
