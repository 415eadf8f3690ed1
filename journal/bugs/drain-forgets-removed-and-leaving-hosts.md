# `drain --wait` forgot hosts that had left, or were about to

**Found by** tests of the operator's tools.

**How it showed.** With no fault, two hosts of eight were drained and removed, and a third was told that it could go. Once it was stopped, a third to a half of all coflows answered `unavailable`. So they did when all three were drained first.

**Cause.** The gate knew only the present list, but a term needs a quorum under the previous one too, where the removed hosts are down. And it named only silent hosts, so with none of those it was open.

**Fix.** It judges both lists. Every host that may not vote counts as gone: silent, unable to write, draining, catching up or removed. A draining host tells operators its previous list.
That alone would open the gate when this host has left the list and others have yet to, so each host also names the removed ones that it still counts.

**Cost.** After two hosts or a rack are removed, the next drain waits out the retention time. Three hosts that drain together wait until one drain is cancelled, unless they share a rack or the cluster is large.
A rack whose name is newer than the retention time does not yet count as one: `checks/maintenance.py` drained such a rack, and now waits for only two of its three hosts. Hosts of 0.3.0 name no removed hosts. Hosts have since come to [tell their whole lists](drain-passes-while-others-count-small-list.md).

**Tests.** `tests/faults/wrong/drain_forgets_removed_and_leaving_hosts.py`, also with `--together`, and those in `operator/drain.rs`.
