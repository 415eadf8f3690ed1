# A host list that was never stored let an ID be admitted twice

**Found by** the soak, as seed 51054124, and then on real daemons by following up earlier suspicions.

**How it showed.** A new cluster started with two hosts down. Ten hosts were added, and three disks were emptied. When the one intact keeper came back, up to 80 of 200 complete coflows' IDs were admitted again, and readers got the rivals' bytes.

**Cause.** An empty disk stored no host list until its repair ended, as the absence of one is what restarted a repair. But it voted meanwhile, for up to a host timeout. After a restart it had its registers and no previous list.
It then closed its peers' gaps, and one promise without a gap made older, empty ones count.

**Fix.** Four rules.

- The lists are stored before the first vote, with an addition that says whether the repair is over. A disk that has not voted still stores none, so a host that was started with a mistyped list can start again with the right one.
- A promise from a keeper with a gap counts only if it was asked for after one without a gap had promised (`register/placing.rs`). That holds for every term, not only for the finding that an ID is unused.
- A term keeps the digests of the lists that it began under. It used to send the host's present ones, so after the host had learned the previous list, no keeper named the former keepers.
- A complete recall stands in for a closed gap only on a present keeper of the ID, and a peer that has left the previous list closes no gap. We found both when the test of [restored hosts](restored-hosts-deny-coflow.md) gave a second verdict under the first three rules.

**Cost.** If every host starts with a changed list and one stays down, all older coflows wait until it is back or removed. Before, only those that it keeps did. A reload has no such cost.
A term with a gapped keeper takes one more round trip.

**The script** at first missed the bug in about half of its tries, and once in all five. Only IDs whose six keepers are all added hosts are at risk, 2.6% of them, and only until the intact host's registers arrive. It now asks about 400,
holds the registers up behind 7 MB of manifests, and waits for the old hosts' repair where it slept. One try then showed the bug in 8 runs of 8 on 0.3.0, with 9 to 15 IDs each. By chance no ID is at risk in about one run of 40,000.

**Tests.** `tests/faults/wrong/unstored_host_list_admits_id_twice.py`, `lineage::a_keeper_that_has_voted_knows_its_list_though_its_repair_never_ended`, `model::keepers_that_do_not_know_the_old_list_decide_nothing_by_themselves`.
