#!/usr/bin/env python3
"""docs/copies.md: "The scan reads the device, never a cache".

A host without direct I/O has served a flow, so its pages are cached. A bit of it then rots on the device. The scan must mend it from its second copy.
It needs root and a loop device.
"""

import mmap
import os

from device import Image
from pool import until
from rig import Cluster, finish

with Cluster(2) as c:
    fast = "[storage]\nscan_bytes_per_s = 4000000000\ndirect_io = false\n"
    plain = lambda text: text.replace("scan_bytes", "#").replace("direct_io", "#")
    disk = None

    def edit(host, text):
        global disk
        if host == 1:
            disk = Image(c.dir + "/image", c.home(1) + "/data")
        return plain(text).replace("[storage]\n", fast)

    c.boot(edit)
    data = os.urandom(1_000_000)
    flow = {"from": 0, "to": 1, "path": c.file("a", data)}
    url = c.submit(0, {"flows": [flow], "copies": 2})[0]
    assert c.outcome(0, url, 30) == "complete"
    c.stop(1), c.start(1)
    assert c.check(1, url, data) == "ok"
    with open(disk.path, "r+b") as file, mmap.mmap(file.fileno(), 0) as image:
        mark = next(it for it in (data[:16], data[-16:]) if image.find(it) >= 0)
        image[image.find(mark)] ^= 1
        assert image.find(mark) < 0
        mended = until(lambda: image.find(mark) >= 0, 20)
    c.kill(1)
    disk.detach()
finish(mended, f"the rot on the device is {'mended' if mended else 'still there'}")
