#!/usr/bin/env python3
"""A root that appears after its daemon's start is swapped after a missed call, which must not send other bytes.

Promise (docs/sources.md): "A coflow completes only with the bytes that its files had during their call".
Steps: the root is made after the start, and a coflow is sent from it. The sender stops, a file is submitted,
and the root is swapped for another that then gets a _SUCCESS. With --control the root exists at the start.
"""

import os
import sys
import time

from rig import Cluster, finish
from rigs.operating import sh

with Cluster(4) as c:
    if "--control" not in sys.argv:
        os.rmdir(c.root)
    c.boot()
    c.save(3, 1, 100)
    path = c.file("part", data := b"one" * 10000)
    c.file("../next/part", b"two" * 10000)
    c.stop(3)
    url, status, answer = c.submit(0, {"flows": [{"from": 3, "to": 1, "path": path}]})
    assert status == 200, answer
    time.sleep(0.2)
    sh(f"set -e; cd {c.root}/..; mv in was; mv next in; touch in/_SUCCESS")
    c.start(3)
    got = c.outcome(0, url, 30), c.check(1, url, data)
finish(got[1] in ("ok", "source_changed"), f"the coflow and its read give {got}")
