# A drain passed after a cluster of one or two had grown

**Found by** tests of the limits.

**How it showed.** Two hosts grew to six. Within the retention time, `drain --wait` on host 0 returned at once. With that host stopped, all 20 complete coflows answered `unavailable` and all 20 new ones got 503, until it was off the list. Nothing was lost. 0.3.0 does the same.

**Cause.** [The gate](drain-forgets-removed-and-leaving-hosts.md) takes every list to have a keeper to spare. A list of one or two has none, and the previous list counts for the retention time.

**Fix.** The gate stays shut for a host of such a previous list, if the present one has three or more.

**Cost.** That drain waits out the retention time. The gate of a present list of two stays open, as no wait would help; the manual says that calls stop until the host is off the list.

**Tests.** `tests/faults/stopping/drain_passes_after_small_cluster_grew.py`, and `an_outgrown_list_of_one_or_two_needs_all_its_hosts` in `operator/drain.rs`.
