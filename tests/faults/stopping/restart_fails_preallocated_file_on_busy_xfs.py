#!/usr/bin/env python3
"""docs/sources.md: a preallocated file of which nothing has been written out needs no idle disk.

A sender is down while calls name two such files on XFS, and another program reads the disk. The writeback of one then
fails, and its pages are evicted. That one must fail, and the other complete. It needs root, FUSE and a loop device.
"""

import os
import subprocess
import time

from rig import MIB, Cluster, finish
from rigs.absence import AWAY_S, SENDER, Call, away, keep_reading, one_flow
from rigs.mishaps import lose_writeback, xfs_device

DATA = os.urandom(MIB)


def produce(path: str) -> str:
    with open(path, "wb") as out:
        os.posix_fallocate(out.fileno(), 0, MIB)
        out.write(DATA)
    return path


with Cluster(4) as c:
    disk = xfs_device(c.dir + "/xfs", c.root + "/disk")
    c.boot()
    keep_reading(c.file("disk/other", DATA))
    with away(c, "stopped"):
        paths = {it: produce(f"{c.root}/disk/{it}") for it in ("sound", "lost")}
        calls = {name: Call(c, one_flow(path)) for name, path in paths.items()}
        time.sleep(AWAY_S)
        lose_writeback(disk, paths["lost"])
    ends = {name: call.end(DATA) for name, call in calls.items()}
    c.kill(SENDER)
    subprocess.run(["umount", "--lazy", disk.point], check=True)
finish(ends == {"sound": "ok", "lost": "source_missing"}, f"the files end {ends}")
