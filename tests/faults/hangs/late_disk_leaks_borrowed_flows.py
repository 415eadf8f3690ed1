#!/usr/bin/env python3
"""Flows that a read had borrowed stay after the release, if their host crashes and one of its disks is mounted late.

Promise (B24): after the last release no host holds a coflow or a byte.

Host 3 has two disks, and is killed during a read with `anywhere`. It starts without one disk, which is mounted 3 s later.
The coflow is released. With `--control` both disks are there at the start.
"""

import time

from addressed import Site
from device import Image, Stage
from pool import until
from rig import MIB, finish
from rigs.open_coflows import CONTROL, found

with Site(3) as c:
    found(c, [])
    c.machine(3, c.token(), [0], True)
    points = [c.home(3) + it for it in ("/a", "/b")]
    disks = [Image(it + ".img", it) for it in points]
    c.start_on(*(it + "/d" for it in points), host=3)
    assert c.settled()
    stage = Stage(c, 64, MIB // 2)
    ask = {"flows": [{"index": 0, "count": 64}], "anywhere": True}
    stalled = c.request(3, "POST", stage.url + "/read", ask)
    assert until(lambda: c.info(3)["stored_bytes"] > 30 * MIB, 10)
    c.kill(3)
    if not CONTROL:
        disks[1].detach()
    c.start(3)
    time.sleep(3)
    if not CONTROL:
        disks[1].mount()
    time.sleep(5)
    assert c.call(0, "DELETE", stage.url)[0] == 200
    is_freed = until(lambda: c.info(3)["stored_bytes"] == 0, 150)
    left, listed = c.info(3)["stored_bytes"], c.call(3, "GET", "/v1/coflows")[1]
finish(
    is_freed,
    f"after the release of {stage.url}, host 3 has {left} bytes, and lists {listed}",
)
