#!/usr/bin/env python3
"""A saved flow that may be on an unmounted disk gives `unavailable` (docs/storage.md), also in a failed coflow.

docs/api.md: "Saved flows can be read until the release, even those of a failed coflow." A flow is saved and read, and its coflow is
cancelled. The receiver restarts with that disk unmounted. A read should give 503 `unavailable`, which a client repeats. It gives
409 `cancelled`, the final answer for a flow that was never saved. Once the disk is mounted, it gives the bytes.
With `--control` the disk stays mounted. It needs root.
"""

import os
import time

from rig import Cluster, finish
from rigs.late_disk import LateDisk

with Cluster(4) as c:
    disk, data = LateDisk(c), os.urandom(300_000)
    flow = {"from": 1, "to": 0, "path": c.file("source", data)}
    url = c.submit(
        1, {"flows": [flow, {**flow, "path": c.root + "/never", "late": True}]}
    )[0]
    assert c.check(0, url, data) == "ok"
    assert c.call(1, "POST", url + "/cancel")[0] == 200
    disk.restart()
    away = c.check(0, url, data)
    disk.come_back()
    time.sleep(5)
    back = c.check(0, url, data)
    disk.image.detach()
finish(
    away in ("ok", "unavailable") and back == "ok",
    "the flow gives %s, and later %s" % (away, back),
)
