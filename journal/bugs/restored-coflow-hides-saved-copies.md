# A restored coflow hid flows that had moved

**Found by** the second tester of the membership fixes. The deletions were found by reading.

**How it showed.** The keepers went back to before a reroute. The stand-in had the only copy, and answered `wrong_host`. A second copy could not be read either, nor a forgotten batch's flow after its receiver's restart.

**Cause.** A host served only the flows of its share, and a copy only after a verdict, which such a coflow never gets. The gate's lists also name only those flows, so a host could leave with forgotten ones. An unlisted copy of a forgotten batch was deleted.

**Fix.** Before a restored record's steward sends a reader away, it gives that host the key and the flow's reading. The host then serves any whole copy that fits, as after a failure. The gate lets nothing of such a coflow go.

**What failed.** A forgotten stand-in first got just an empty share, and was then excused like a host with no flows. The new test of leaving found that.

**Cost.** A host with such a coflow's flows cannot leave until the release. The record cannot name a forgotten holder, so the reader must go there, and `tagflow list` shows which it is. A forgotten independent batch is still not served, since it may be an attempt that lost.

**Tests.** `restored_coflow_hides_saved_copies.py`, and `walk/restored.rs`.
