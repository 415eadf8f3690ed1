#!/usr/bin/env python3
# Mechanism: the store's files
"""A confirmed flow outlasts a restart, so nothing is confirmed on a disk that has been detached.

One of a receiver's two disks has damaged its segments, and still takes writes. It is detached with `umount --lazy`, and
flows complete. A new disk is mounted at its path, which the idle host must take up, and more complete. Their sources go.
After a restart all must be read. With `--control` the old disk refuses writes too.
"""

import glob
import os
import sys
import time

from device import Image, Stage
from rig import Cluster, finish

with Cluster(3) as c:
    point = c.dir + "/disk"
    old = Image(point + ".old", point)
    dirs = f'dir = ["{point}/d", "data"]'
    c.boot(lambda host, text: text if host else text.replace('dir = "data"', dirs))
    early = Stage(c)
    time.sleep(2)
    for segment in glob.glob(point + "/d/segment-[0-9]*"):
        with open(segment, "r+b") as out:
            out.write(os.urandom(os.path.getsize(segment)))
            os.fsync(out.fileno())
    assert early.read() == {"ok"}
    if "--control" in sys.argv:
        old.shut_down()
    old.detach()
    meanwhile = Stage(c).without_sources()
    warnings = c.call(0, "GET", "/v1/host")[1]["warnings"]
    is_named = any(point in warning for warning in warnings)
    new = Image(point + ".new", point)
    time.sleep(4)
    is_used = bool(glob.glob(point + "/d/*journal*"))
    late = Stage(c).without_sources()
    c.stop(0)
    c.start(0)
    got = meanwhile.read() | late.read()
    new.detach()
finish(
    got == {"ok"} and is_named and is_used,
    f"named while detached: {is_named}; new disk used: {is_used}; later flows give {got}",
)
