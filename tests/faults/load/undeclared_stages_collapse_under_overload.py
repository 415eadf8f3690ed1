#!/usr/bin/env python3
# Needs a quiet machine
"""Tiny stages with no declared size collapse the cluster at three times its peak.

Promise (docs/limits.md, "Overload"): "A cluster that cannot keep up refuses new coflows, so that those it has
taken still end. Once a tenant's admissions or tiny coflows take over half a second at a host, ..."

Steps: six daemons share a core. Clients offer stages of two 16 kB files, named by `path` alone, at three times
the rate that the cluster has just ended.

Expected: the excess is refused, so half of the peak or more goes on ending, and under 6 s of work is under way.
Came: thousands are admitted and pile up, and ever fewer end.

--control gives each flow its `bytes`.
"""

from rig import Cluster, finish
from rigs import stage_load
from rigs.stress import CONTROL

with Cluster(stage_load.HOSTS) as c:
    stage_load.boot(c)
    finish(*stage_load.compare(c, declared=CONTROL, times=3))
