#!/usr/bin/env python3
# Upgrades from 2b4d0621
"""A call that a sender misses while it is down for its upgrade completes with another file's bytes.

Promise (docs/sources.md): "A coflow completes only with the bytes that its files had during their call". A rename of a
directory on the path counts as a change, also for a call from before the upgrade.
Steps: hosts 0 to 2 are upgraded. Host 3 stops for its upgrade. A file is submitted, its directory is swapped for
another, and that gets a _SUCCESS. Host 3 starts. With --control it was upgraded before, and merely restarts.
"""

import os
import sys
import time

import rig

NEW, rig.BINARY = rig.BINARY, os.environ["TAGFLOW_OLD"]
with rig.Cluster(4) as c:
    c.boot()
    rig.BINARY = NEW
    for host in range(4 if "--control" in sys.argv else 3):
        c.stop(host)
        c.start(host)
        c.await_founding()
    path = c.file("out/part", data := b"one" * 1000)
    c.file("next/part", b"two" * 1000)
    c.stop(3)
    url, status, answer = c.submit(0, {"flows": [{"from": 3, "to": 1, "path": path}]})
    assert status == 200, answer
    time.sleep(0.2)
    os.rename(c.root + "/out", c.root + "/was")
    os.rename(c.root + "/next", c.root + "/out")
    c.file("out/_SUCCESS", b"")
    c.start(3)
    got = c.outcome(0, url, 30), c.check(1, url, data)
rig.finish(got == ("source_changed",) * 2, f"the coflow and its read give {got}")
