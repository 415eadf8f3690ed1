#!/usr/bin/env python3
# Expected to fail
"""docs/configuration.md: `keep_free_bytes` is "the space to leave to each file system's other users". values.yaml: `config` takes "more tables for every host's configuration".

The chart keeps a transient host's flows in /var/lib/tagflow, which is on the node's own file system. A kubelet evicts pods once under 10% of that is available, or 15% if the images are there too.
Here the disk is 30% full, and a job sends until it is refused. Either 10% must be left, or the operator must be able to say so. About 7% is left, and a `[storage]` table in `config` stops the pod.
`--control` sends only a third of the disk. It needs root, HELM and a loop device.
"""

import os
import sys

from device import Image
from rig import MIB, finish
from rigs.chart_nodes import Chart
from rigs.field import run

with Chart(1) as c:
    c.install()
    disk = Image(c.dir + "/image", c.home(1) + "/state", 512)
    run("fallocate", "--length", "140M", disk.point + "/images")
    assert c.schedule(0, 0), c.last_words(0)
    c.make_secret()
    c.transient.add(1)
    assert c.schedule(1, 1), c.last_words(1)
    flow = {
        "from": 0,
        "to": 1,
        "path": c.file("part", os.urandom(2 * MIB)),
        "bytes": 2 * MIB,
    }
    for _ in range(80 if "--control" in sys.argv else 256):
        url, status, _ = c.submit(0, {"flows": [flow]})
        if status != 200 or c.outcome(0, url, 30) != "complete":
            break
    room = os.statvfs(disk.point)
    left = room.f_bavail / room.f_blocks
    c.stop(1)
    c.install("[storage]\nkeep_free_bytes = 100000000")
    setting = "is taken" if c.schedule(1, 1) else "gives " + c.last_words(1)
    disk.detach()
finish(
    left >= 0.1 or setting == "is taken",
    f"{left:.1%} of the node's disk is left, and `[storage]` in `config` {setting}",
)
