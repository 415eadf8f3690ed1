#!/usr/bin/env python3
"""A saved batch of a failed coflow is never fetched again, although its source is unchanged and its sender runs.

Promise (guarantees.md, P3): "A receiver that has lost a flow fetches it again, even after the verdict."
failures.md: "An unchanged source is enough to repair a flow". batches.md: "A failed coflow's saved batches can be
read until its release", and only "its other batches" give the coflow's failure.

Steps: a batch is saved on host 1, and the coflow is cancelled. The source stays. Host 1 returns with an empty disk.

Expected: the flow is served. Came: `cancelled`, with no `lost` event. With --control the coflow is sealed instead.
"""

import os
import shutil
import sys

from pool import Pool, until
from rig import finish

with Pool(6) as c:
    c.boot()
    url, data = c.submit(0, {"open": True, "independent": True})[0], os.urandom(100_000)
    flow = {"from": 0, "to": 1, "path": c.file("a", data)}
    assert c.call(0, "PUT", url + "/batches/0", {"flows": [flow]})[0] == 200
    assert c.check(1, url, data) == "ok"
    c.call(
        0,
        "POST",
        url + ("/seal?wait_ms=9000" if "--control" in sys.argv else "/cancel"),
    )
    c.kill(1)
    shutil.rmtree(c.home(1) + "/data")
    c.start(1)
    good = until(lambda: c.check(1, url, data) == "ok", 20)
    events = [
        it["state"] for it in c.call(0, "GET", url + "/batches?after=0")[1]["events"]
    ]
    finish(
        good,
        f"the read gives {c.check(1, url, data)}, and the batch's events are {events}",
    )
