#!/usr/bin/env python3
"""docs/sources.md: a failed writeback fails only the sources of its own disk.

A sender is down while calls name two preallocated files on two XFS disks, which another program reads. The writeback of one then
fails, and its pages are evicted. That one must fail, and the other complete. A third, beside the lost one, may do either.
It needs root, FUSE and a loop device.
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
    disks = {
        it: xfs_device(f"{c.dir}/{it}", f"{c.root}/{it}") for it in ("sound", "lost")
    }
    c.boot()
    for name in disks:
        keep_reading(c.file(name + "/other", DATA))
    with away(c, "stopped"):
        paths = {it: produce(f"{c.root}/{it}/part") for it in disks}
        paths["beside"] = produce(c.root + "/lost/beside")
        calls = {name: Call(c, one_flow(path)) for name, path in paths.items()}
        time.sleep(AWAY_S)
        lose_writeback(disks["lost"], paths["lost"])
    ends = {name: call.end(DATA) for name, call in calls.items()}
    c.kill(SENDER)
    subprocess.run(
        ["umount", "--lazy", *(it.point for it in disks.values())], check=True
    )
wanted = {"sound": "ok", "lost": "source_missing"}
allowed = [wanted | {"beside": it} for it in wanted.values()]
finish(ends in allowed, f"the files end {ends}")
