#!/usr/bin/env python3
# Expected to fail
"""Promise (B6): a restart costs only time.

A sender is down while a submission names its file. The file then gets a second name, as from a backup by hard links, and
its bytes never change. The coflow should complete, and fails with `source_changed`.

--control makes no link. --busy-root makes a new entry in the root and one in its parent instead.
"""

import os
import sys

from rig import Cluster, finish

with Cluster(4) as c:
    c.boot()
    path = c.file("part", data := b"one" * 1000)
    c.stop(3)
    url, status, answer = c.submit(0, {"flows": [{"from": 3, "to": 1, "path": path}]})
    assert status == 200, answer
    if "--busy-root" in sys.argv:
        c.file("other", b"")
        "--control" in sys.argv or os.mkdir(c.dir + "/other")
    elif "--control" not in sys.argv:
        os.link(path, c.dir + "/backup")
    c.start(3)
    got = c.outcome(0, url, 30), c.check(1, url, data)
finish(got == ("complete", "ok"), f"the coflow and its read give {got}")
