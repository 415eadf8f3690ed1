#!/usr/bin/env python3
"""docs/sources.md: on XFS, a source whose first block stays unwritten has lost bytes, unless it was preallocated.

A file's writeback fails before its call, once it has its blocks. Another program takes the error. It must be refused,
and sound files that read as zeros must be sent. It needs root, FUSE and a loop device.
"""

import os
from pathlib import Path

from device import run
from rig import MIB, Cluster, finish
from rigs.mishaps import lose_writeback, xfs_device

with Cluster(4) as c:
    disk = xfs_device(c.dir + "/xfs", point := c.root + "/disk")
    c.boot()
    run("truncate", "--size", "1M", point + "/hole")
    run("fallocate", "--length", "1M", point + "/preallocated")
    with open(point + "/gaps", "wb", buffering=0) as out:
        for at in 1, 2, 3:
            out.seek(at * MIB)
            out.write(os.urandom(MIB // 2))
    # After this, finding blocks needs no read of the disk.
    run("sync", "-f", point)
    lose_writeback(disk, c.file("disk/lost", os.urandom(MIB)))
    ends = {}
    for path in Path(point).iterdir():
        url, _, answer = c.submit(
            0, {"flows": [{"from": 0, "to": 1, "path": str(path)}]}
        )
        ends[path.name] = answer.get("code") or c.check(1, url, path.read_bytes())
    c.kill(0)
    disk.remove()
wanted = dict.fromkeys(ends, "ok") | {"lost": "source_missing"}
finish(ends == wanted, f"the files end {ends}")
