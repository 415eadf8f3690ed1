#!/usr/bin/env python3
# Needs a quiet machine
"""Large coflows that wait for their link have new coflows refused as `overloaded`.

Promise: large coflows that wait for a busy link cause no overload.

Steps, on two cores: 600 coflows of one flow of 2 GB are submitted at one host, 120 a second. Their source is cached.
Expected: all are admitted. Came: each admission waits 0.5 s for its sum, which the throttle takes for overload.

With --control the flows have 20 MB, so they still wait for the link, but are summed at once.
"""

import collections
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from rig import MIB, Cluster, finish


def submit():
    url = "/v1/coflows/" + c.call(2, "POST", "/v1/ids")[1]["id"]
    flows = [{"from": 0, "to": 1, "extents": extents}]
    return c.call(2, "PUT", url, {"flows": flows})[1].get("code", "admitted")


os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:2])
with Cluster(3) as c, ThreadPoolExecutor(600) as pool:
    c.boot(lambda _, text: text.replace("gbps = 1.0", "gbps = 0.1"))
    c.save(0, 1, 1)
    path = c.file("large", os.urandom(MIB) * (1 if "--control" in sys.argv else 100))
    extents, calls = [{"path": path, "offset": 0}] * 20, []
    for _ in range(600):
        calls.append(pool.submit(submit))
        time.sleep(1 / 120)
    ends = collections.Counter(it.result() for it in calls)
finish(set(ends) == {"admitted"}, f"of 600 large coflows: {dict(ends)}")
