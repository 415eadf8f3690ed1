# After a lost quorum, one in five IDs that transient hosts issued was refused

**Found by** a tester of the operator's tools.

**How it showed.** With three stable hosts, 11 to 26% of freshly issued IDs got `conflict`, with no restart or move.

**Cause.** An ID is admitted if no quorum of its keepers lacks word of its issue. Two of three did, for two reasons. The issuer answered once it knew a quorum's boots, and so told only two. And the keeper that had survived knew of no loss, so it did not note what it was told. The tester had guessed the first. The second showed only with every promise printed.

**Fix.** A keeper that dates a loss tells its mates. The issuer waits for every live keeper's boot, as it did already where it had a choice of groups. To tell the third one later would not do, since its boot could then have begun after a vote on the ID.

**Cost.** In a small cluster, an idle transient host's first ID waits for the slowest live keeper, or for two unanswered repeats to a dead one.

**Tests.** `transient_hosts_ids_are_refused_after_lost_quorum.py`, and `an_issued_id_is_admitted_after_a_lost_quorum_though_one_keeper_was_not_told`, which still failed with only the mates told.
