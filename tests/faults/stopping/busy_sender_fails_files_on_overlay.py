#!/usr/bin/env python3
"""docs/sources.md: a call waits until its sources are bound. So with no fault, a closed file on overlayfs is sent.

A hundred stages are submitted at once. Each names 300 small, finished files of one sender, whose root is an overlay, as in a container.
`--control` has them on ext4. It needs root.
"""

import collections
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from device import run
from rig import Cluster, finish

STAGES = 100

with Cluster(6) as c, ThreadPoolExecutor(STAGES) as pool:
    if "--control" not in sys.argv:
        layers = {it: f"{c.dir}/{it}" for it in ("lowerdir", "upperdir", "workdir")}
        for layer in layers.values():
            os.mkdir(layer)
        options = ",".join(map("=".join, layers.items()))
        run("mount", "-t", "overlay", "-o", options, "none", c.root)
    c.boot()
    time.sleep(1)
    paths = [c.file(str(it), b"x" * 100) for it in range(300)]
    manifest = {"flows": [{"from": 0, "to": 1, "path": it} for it in paths]}

    def stage(number):
        url, status, body = c.submit_until_bound(number % 6, manifest)
        return c.outcome(number % 6, url, 60) if status == 200 else body["code"]

    ends = collections.Counter(pool.map(stage, range(STAGES)))
finish(set(ends) == {"complete"}, f"with no fault, the stages end {dict(ends)}")
