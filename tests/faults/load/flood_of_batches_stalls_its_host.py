#!/usr/bin/env python3
# Expected to fail
# Needs a quiet machine
"""A flood of batches slows the coflows that its host has admitted, or waits for seconds with no refusal.

Promise (docs/performance/fleet.md, "Overload"): a refusal within 1 s, and 80% of the peak's useful work.
"""

import itertools
import json

from rig import Cluster, finish
from rigs import call_flood

with Cluster(4) as c:
    call_flood.boot(c)
    url, numbers = c.submit(0, {"open": True})[0], itertools.count()
    batch = json.dumps(
        {"flows": [{"from": 0, "to": 2, "path": c.file("block", bytes(100))}]}
    )
    finish(
        *call_flood.compare(c, lambda: (f"PUT {url}/batches/{next(numbers)}", batch))
    )
