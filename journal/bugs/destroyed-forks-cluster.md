# `hosts destroyed` made two clusters

**Found by** the testers of membership and of known bugs.

**How it showed.** Of three founders one was destroyed, one had missed the growth, and one had an empty disk. The operator repeated the declaration where an error asked for it, and the two ran the first generation again. In another test each half of four hosts declared the other destroyed, and a coflow was both complete and cancelled.

**Cause.** The root did without any hosts that were fewer than a quorum. It did not count empty disks with them, and half is fewer than a quorum on both sides.

**Fix.** A move that excuses voters counts those with empty disks as lost too, until they have accepted a write of the root or have once been shown to be in a new cluster. The first version waited for their confirmation, and the soak twice found a new cluster that could not do without a dead founder after restarts. Of two halves, only the one with the lowest-numbered voter may declare the other. No rule can let both, since each sees what it would if the other were dead. The cost is a second command, `restore accept`, for the other half and beside empty disks.

**Tests.** `destroyed_at_stale_host_forks_cluster.py`, `destroyed_host_runs_on_with_other_verdict.py`, and in `behind.rs` every cut of two to six voters.
