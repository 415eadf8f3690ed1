# A reroute failed its coflow though the old receiver had the flow

**Found by** the walk.

**How it showed.** A drained sender was reinstalled, and its receiver was then rerouted. The coflow failed with `source_missing`.

**Cause.** A former receiver stood in for a silent sender. The fault of one that answered was waived only beside a whole copy of the lot, or if it had reported its flows delivered. Each new share made the steward forget that report.

**Fix.** It is waived after any repeated share, and starts a search that includes the new receiver's own list. The fault counts once a search finds some flow nowhere, or the two hosts cannot reach each other. A silent place, or one with a disk away, has the host timeout. A receiver that stalls has the search repeated.

**Cost.** After a reroute, a restart or a takeover, a missing source fails its coflow a round trip later. If a former receiver is silent or has 0.5.0, that takes up to two host timeouts.

**Tests.** `a_former_copy_stands_in_for_a_reinstalled_senders_source`, and `a_missing_source_fails_its_coflow_if_no_former_copy_can_come`.
