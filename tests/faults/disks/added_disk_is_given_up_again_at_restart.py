#!/usr/bin/env python3
"""docs/storage.md: "A removed path stays out of use until it is added again", and a flow that may be on an unmounted disk
gives `unavailable` until the disk "is given up".

A disk that is listed as `b/d/` is removed. At the next restart it is listed without the last slash, and `disk add` takes
it back into use. It gets flows. At a later restart it is not mounted.

Expected: its flows give `unavailable`. Came: the disk is `removed` and given up again, and they give `data_lost`.

`--control` keeps the slash.
"""

import sys
import time

from addressed import Site
from device import Image, Stage, run
from rig import finish

with Site(3) as c:
    c.found()
    c.stop(0)
    a, b = (c.home(0) + it for it in ("/a", "/b"))
    Image(a + ".img", a), Image(b + ".img", b)
    c.start_on(a + "/d", b + "/d/")
    assert c.command(0, "disk", "remove", b + "/d")
    c.stop(0)
    c.start_on(a + "/d", b + ("/d/" if "--control" in sys.argv else "/d"))
    assert c.command(0, "disk", "add", b + "/d") and c.settled()
    stage = Stage(c, 64).without_sources()
    c.stop(0)
    run("umount", b)
    c.start(0)
    time.sleep(3)
    state, reads = c.call(0, "GET", "/v1/host/disks")[1][1]["state"], stage.read()
finish(
    state == "out_of_use" and "data_lost" not in reads,
    f"the added disk is {state}, and reads give {sorted(reads)}",
)
