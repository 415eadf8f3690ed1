# Clones on nodes that other pods had used outvoted their originals

**Found by** the second tester of the membership fixes.

**How it showed.** Two stable pods froze, and their clones took the nodes of transient pods. A coflow was both cancelled and complete.

**Cause.** The node kept the transient pod's `witness` file, which named no host.

**Fix.** It names the host. A node that ran the same host earlier in its boot still passes for that host's machine.

**Tests.** `clones_on_used_nodes_outvote_originals.py`.
