#!/usr/bin/env python3
# Expected to fail
"""docs/sources.md: with `CAP_SYS_ADMIN` the sentinel watches all that is mounted below a root.

A synced file on an unbindable volume should outlast its sender's pause. It needs root and a loop device.
"""

import os

from device import Image, run
from rig import Cluster, finish
from rigs.absence import end_after_pause, sync

DATA = os.urandom(100_000)
with Cluster(4) as c:
    volume = Image(c.dir + "/volume", c.root + "/volume")
    run("mount", "--make-unbindable", volume.point)
    end = end_after_pause(c, sync(c.file("volume/part", DATA)), DATA)
    volume.detach()
finish(end == "ok", f"the coflow ends {end}")
