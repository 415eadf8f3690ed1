#!/usr/bin/env python3
# Expected to fail
# Needs a quiet machine
"""At ten times the load that a cluster can take, its refusals leave stages under 80% of their peak.

Promise (docs/performance/fleet.md, "Overload"): the target is 80% of the peak's useful work.
"""

from rig import Cluster, finish
from rigs import stage_load

with Cluster(stage_load.HOSTS) as c:
    stage_load.boot(c)
    finish(*stage_load.compare(c, declared=True, times=10, share=0.8))
