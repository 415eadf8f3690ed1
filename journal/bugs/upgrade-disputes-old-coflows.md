# The upgrade from 0.2.0 disputed old coflows

**Found by** tests of the operator's tools.

**How it showed.** A host that had been down at their admission started with the rest for the upgrade. Then 8 of 40 complete coflows could not be read.

**Cause.** Format 2 had no tombstones, so an upgraded disk is blank up to its mark. That is true of that disk, but the returning host took it from its peers.

**Fix.** [Blankness is no longer inherited](blank-keepers-call-live-coflow-expired.md).

**Tests.** `tests/faults/wrong/upgrade_disputes_old_coflows.py`.
