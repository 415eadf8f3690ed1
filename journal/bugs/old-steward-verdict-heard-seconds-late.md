# Under a steward of 0.3.0, a receiver heard the verdict up to 4 s late

**Found by** tests of the stewards' fixes. The keepers stopped a second after the verdict, and a saved flow gave `unavailable`.

**Cause.** Such a steward does not tell a receiver that has the key and all its flows. The receiver [asked](upgraded-receiver-needs-quorum-under-old-steward.md), at pauses that doubled to 4 s.

**Fix.** It asks every 50 ms while the host's budget allows. A question is charged as if every host put it, so that no steward gets more than a 400th of its link. Past that the pauses
double as before, now up to half the host timeout, which keeps thousands of idle coflows within 1%.

To serve on the key alone under such a steward would need no questions. But a receiver that is cut off would then serve a flow that has moved.

**Cost.** During an upgrade only, with 0.1 s and 1% in conflict, the budget wins. At 1 Gbps, a host hears within 0.1 s while its waiting coflows times the cluster's hosts are under 250. Past that, it needs a quorum
for first reads for at most as long as it had waited, and 30 s.

That was later reproduced on six hosts of 1 Gbps: with 3,000 other coflows waiting, a read a second after the verdict gave `unavailable` once all other hosts had stopped. With 300 it was served.
It stays, as the cost of not serving a flow that has moved. A standing `Wait` at the old steward would hear at once, but is repeated every 10 s, so it would pass the budget sooner than questions 30 s apart. It was not built.

**Tests.** `old_steward_verdict_heard_seconds_late.py`.
