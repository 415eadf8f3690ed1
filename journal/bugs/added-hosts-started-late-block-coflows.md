# Added hosts that started late left complete coflows unreadable

**Found by** tests of the operator's tools.

**How it showed.** Six hosts grew to 24, and the new ones started after the previous list's time. About half of 60 complete coflows were disputed.

**Cause.** The previous list was dropped once its own hosts had answered, though no register had moved.

**Fix.** It counts until the hosts of both lists have answered, and the keeper's own handovers are done. Its time no longer starts again at every answer from a peer.
At first the added hosts also had to have forgotten nothing. Hosts that start together cannot show that while any other is dead, so one dead host kept the list for good. Their answer is now enough.

**Cost.** The previous list also stays while three or more added hosts are down.

**Tests.** `tests/faults/wrong/added_hosts_started_late_block_coflows.py`, `lineage::the_previous_list_counts_until_added_hosts_have_started`.
