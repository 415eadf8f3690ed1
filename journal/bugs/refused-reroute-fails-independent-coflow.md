# A refused reroute failed a whole independent coflow

**Found by** a developer, by reading.

**How it showed.** A reroute to a drained or full host failed the coflow, with all its batches on other hosts.

**Cause.** A host could only refuse a reroute whole.

**Fix.** The refusal fails the batches that the host was given. A saved one is `lost` with that cause, as if the host had run out of room later, and its old receiver keeps it. A drained host fetches nothing, and may still stop.

**What failed.** The first version gave `draining` to a read with `anywhere` on the refusing host. That host now borrows the flow.

**Tests.** `stand_in_denies_saved_batch`, `a_refused_reroute_leaves_an_independent_coflow_open`.
