#!/usr/bin/env python3
# Expected to fail
# Needs a quiet machine
"""A huge manifest must hold up no other coflow.

Stages of one byte run in turn, while the same two hosts take a manifest of 100,000 listed flows. None may take 50 ms more than
the slowest did before.
"""

import json
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from rig import Cluster, finish


def stage(body):
    began = time.monotonic()
    assert c.outcome(0, c.submit(0, body)[0], 60) == "complete"
    return time.monotonic() - began


with Cluster(2) as c, ThreadPoolExecutor(1) as pool:
    c.boot()
    flow = {"from": 0, "to": 1, "path": c.file("a", b"a")}
    tiny = {"flows": [flow]}
    long = json.dumps({"flows": [flow] * 100_000}).encode()
    before = max(stage(tiny) for _ in range(100))
    is_control = "--control" in sys.argv
    other = pool.submit(time.sleep, 2) if is_control else pool.submit(stage, long)
    during = stage(tiny)
    while not other.done():
        during = max(during, stage(tiny))
    other.result()
finish(
    during < before + 0.05,
    f"the slowest tiny stage took {during:.3f} s, and {before:.3f} s before",
)
