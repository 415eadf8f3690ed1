#!/usr/bin/env python3
"""docs/configuration.md: `keep_free_bytes` is "the space to leave to each file system's other users".

The chart keeps a transient host's flows in /var/lib/tagflow, which is on the node's own file system. A kubelet evicts pods once under 10% of that is available, or 15% if the images are there too.
Here the disk is 30% full, and a job sends until it is refused. 15% must be left.
`--control` sends only a third of the disk. It needs root, HELM and a loop device.
"""

import os
import sys

from device import Image
from rig import MIB, finish
from rigs.chart import FIRST, Chart
from rigs.field import run

with Chart() as c:
    disk = Image(c.dir + "/image", c.state("transient-a"), 512)
    run("fallocate", "--length", "140M", disk.point + "/images")
    c.install("transient-a")
    flow = {
        "from": 0,
        "to": 1,
        "path": c.file("part", os.urandom(2 * MIB)),
        "bytes": 2 * MIB,
    }
    for _ in range(80 if "--control" in sys.argv else 256):
        url, status, _ = c.submit(FIRST, {"flows": [flow]})
        if status != 200 or c.outcome(FIRST, url, 30) != "complete":
            break
    room = os.statvfs(disk.point)
    left = room.f_bavail / room.f_blocks
    c.stop("transient-a")
    disk.detach()
finish(left >= 0.15, f"{left:.1%} of the node's disk is left")
