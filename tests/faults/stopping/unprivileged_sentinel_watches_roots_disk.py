#!/usr/bin/env python3
"""docs/sources.md: without `CAP_SYS_ADMIN` a sentinel watches the disk that has a root, and lets go of it at a lazy unmount.

The daemons are an ordinary user, and their root is an XFS. An unsynced file is submitted while its sender is down, and must be sent.
A volume below the root must be free to unmount. It needs root and loop devices.
"""

import os
import time

from device import Image, run
from pool import until
from rig import Unprivileged, finish
from rigs.absence import AWAY_S, Call, away, one_flow

DATA = os.urandom(100_000)

with Unprivileged(4) as c:
    run("truncate", "--size", "400M", image := c.dir + "/image")
    run("mkfs.xfs", "-q", image)
    run("mount", "-o", "loop", image, c.root)
    volume = Image(c.dir + "/volume", c.root + "/volume")
    c.boot()
    with away(c, "killed"):
        call = Call(c, one_flow(c.file("part", DATA)))
        time.sleep(AWAY_S)
    end = call.end(DATA)
    run("umount", volume.point)
    run("umount", "--lazy", c.root)
    is_free = until(lambda: not os.popen("losetup --associated " + image).read(), 30)
finish(
    end == "ok" and is_free, f"the coflow ends {end}, and the disk is free: {is_free}"
)
