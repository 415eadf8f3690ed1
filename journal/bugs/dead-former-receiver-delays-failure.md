# A dead former receiver delayed a certain failure

**Found by** the tester of the fixes to copies and membership.

**How it showed.** A saved flow's source was deleted, and its receiver died and was rerouted. `source_missing` came after about 32 s with a host timeout of 3 or 6 s, and after 90 s with 60. 0.5.0 fails at once. The tester first took it for an endless hang.

**Cause.** Since b6b6a1e0, a search counts a place that is not yet lost as having the flows. Only the receiver's fetch after a stall repeated the search.

**Fix.** The steward notes each silent place that it has counted on, and searches again when that one is back, lost or removed.

**Not done.** The host is not listed as a trouble meanwhile. Clients answer a trouble with a reroute, and this host has no flow left to reroute.

**Tests.** `dead_former_receiver_delays_failure.py` and `it_fails_as_soon_as_a_dead_former_receiver_is_lost`.
