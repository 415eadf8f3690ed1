#!/usr/bin/env python3
"""storage.md: `tagflow restore accept` and `tagflow reload` end a restored host's wait.

A lone host runs on a copy of its directory, and is killed as soon as the reload has answered. It must serve its
flow at the next start. That is done five times. With --control it serves the flow first, and is stopped."""

import shutil
import sys

from rig import Cluster, finish

with Cluster(1) as c:
    c.boot(
        lambda _, it: it.replace("call_timeout_ms = 20000", "call_timeout_ms = 8000")
    )
    flow, disk = c.save(0, 0, 1_000), "data"
    for copy in "abcde":
        c.stop(0)
        shutil.copytree(f"{c.home(0)}/{disk}", f"{c.home(0)}/{copy}")
        disk = copy
        c.start_on(disk), c.restore()
        if "--control" in sys.argv:
            assert c.check(0, *flow) == "ok"
            c.stop(0)
        else:
            c.kill(0)
        c.start(0)
        if (got := c.check(0, *flow)) != "ok":
            break
finish(got == "ok", f"the flow gives {got}")
