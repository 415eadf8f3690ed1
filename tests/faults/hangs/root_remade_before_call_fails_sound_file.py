#!/usr/bin/env python3
"""A root that was replaced before a call, under a running daemon, must not fail a sound file.

Promise (B6; docs/sources.md): a restart costs time.
Steps: the root is replaced, and the sender completes a coflow from the new one. Later it restarts, and misses a call.
Nothing changes after that call. --control does not replace the root.
"""

import os
import sys
import time

from rig import UNBOUND, Cluster, finish

with Cluster(4) as c:
    c.boot()
    c.save(3, 1, 100)
    if "--control" not in sys.argv:
        os.rename(c.root, c.dir + "/was")
    c.save(3, 1, 100)
    path = c.file("part", data := b"one" * 1000)
    # So that the file and its root are plainly older than the call.
    time.sleep(2)
    c.stop(3)
    url, status, answer = c.submit(
        0, {"flows": [{"from": 3, "to": 1, "path": path}]}, UNBOUND
    )
    assert status == 202, answer
    c.start(3)
    got = c.outcome(0, url, 30), c.check(1, url, data)
finish(got == ("complete", "ok"), f"the coflow and its read give {got}")
