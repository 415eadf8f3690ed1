# A host could not leave a failed independent coflow

**Found by** a developer. It was a known issue.

**How it showed.** `leave` waited for the coflow's release.

**Cause.** Such a lot was never handed over, since a copy would have served the flows of unsaved batches too.

**Fix.** At the failure, the receiver and the steward both take those out of the lot. The rest is handed over like any failed coflow's flows. Its copy is not repaired from the sources.

**Tests.** `a_host_leaves_a_failed_independent_coflow`, and the walk, which no longer excuses that wait.
