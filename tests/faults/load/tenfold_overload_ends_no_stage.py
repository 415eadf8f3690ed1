#!/usr/bin/env python3
# Needs a quiet machine
"""At ten times the load that a cluster can take, almost no stage ends.

Promise (docs/limits.md, "Overload"): "A cluster that cannot keep up refuses new coflows, so that those it has
taken still end."

Steps: six daemons share a core. Clients offer stages of two declared 16 kB flows at ten times the rate that
the cluster has just ended. It needs four cores.

Expected: stages go on ending at half of the peak or more.
Came: few or none end.

--control offers twice the peak.
"""

from rig import Cluster, finish
from rigs import stage_load
from rigs.stress import CONTROL

with Cluster(stage_load.HOSTS) as c:
    stage_load.boot(c)
    finish(*stage_load.compare(c, declared=True, times=2 if CONTROL else 10))
