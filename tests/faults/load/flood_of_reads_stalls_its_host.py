#!/usr/bin/env python3
# Expected to fail
# Needs a quiet machine
"""A flood of reads slows the coflows that its host has admitted, or waits for seconds with no refusal.

Promise (docs/performance/fleet.md, "Overload"): a refusal within 1 s, and 80% of the peak's useful work.
"""

from rig import Cluster, finish
from rigs import call_flood

with Cluster(4) as c:
    call_flood.boot(c)
    url = c.save(2, 0, 16_000)[0]
    finish(*call_flood.compare(c, lambda: (f"GET {url}/flows/0/0", "")))
