# A refused reroute failed a whole independent coflow

**Found by** a developer, by reading.

**How it showed.** A reroute to a drained or full host failed the coflow, with all its batches on other hosts.

**Cause.** A host could only refuse a reroute whole.

**Fix.** The refusal fails the batches that the host was given. A saved one is `lost` with that cause, as if the host had run out of room later, and its old receiver keeps it. A drained host fetches nothing, and may still stop.

**Tests.** `a_refused_reroute_leaves_an_independent_coflow_open`.
