#!/usr/bin/env python3
"""A backup of a running host's directory is restored to a second one. The host runs on that, which is then listed before the original. Both
have flows that the other lacks, and a segment of the same name. Every flow must be read, and the original's after the copy is taken off the list.

With --after it is listed last, and with --control the host never runs on it alone."""

import sys
import time

from rig import Cluster, back_up, finish

with Cluster(1) as c:
    c.boot(lambda _, text: text.replace('dir = "data"', 'dir = "a"'))
    saved = [c.save(0, 0, 100_000) for _ in range(4)]
    back_up(c.home(0) + "/a", c.home(0) + "/copy")
    saved += [c.save(0, 0, 100_000) for _ in range(4)]
    c.stop(0)
    more = []
    if "--control" not in sys.argv:
        c.start_on("copy"), c.restore()
        more = [c.save(0, 0, 100_000, issued=True) for _ in range(4)]
        c.stop(0)
    disks = ["a", "copy"] if "--after" in sys.argv else ["copy", "a"]
    c.start_on(*disks)
    time.sleep(7)
    got = [c.check(0, *flow) for flow in saved + more]
    c.stop(0), c.start(0)
    got += [c.check(0, *flow) for flow in saved + more]
    c.stop(0), c.start_on("a")
    got += [c.check(0, *flow) for flow in saved]
finish(set(got) == {"ok"}, f"the flows give {got}")
