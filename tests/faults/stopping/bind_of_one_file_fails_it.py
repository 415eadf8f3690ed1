#!/usr/bin/env python3
"""docs/sources.md: with `CAP_SYS_ADMIN` the sentinel watches all that is mounted below a root.

A synced file that is a bind mount itself must outlast its sender's pause. It needs root.
"""

import os

from device import run
from rig import Cluster, finish
from rigs.absence import end_after_pause, sync

DATA = os.urandom(100_000)
with Cluster(4) as c:
    path = c.file("bound/part", b"")
    run("mount", "--bind", sync(c.file("real/part", DATA)), path)
    end = end_after_pause(c, path, DATA)
    run("umount", "--lazy", path)
finish(end == "ok", f"the coflow ends {end}")
