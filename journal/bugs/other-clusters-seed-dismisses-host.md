# Another cluster's seed made a host leave with its flows

**Found by** the tester of deployments.

**How it showed.** A host was given a second cluster's `[join]`, and started while its own was out of reach. `tagflow leave` then succeeded at once, with nothing moved.

**Cause.** A seed that had no seat for the host answered that it was forgotten, and the knock did not say which cluster was meant.

**Fix.** It does now, and a seed of another cluster only says to wait. A seed on 0.5.0 still answers as before.

**Tests.** `other_clusters_seed_lets_host_leave_with_its_flows.py`.
