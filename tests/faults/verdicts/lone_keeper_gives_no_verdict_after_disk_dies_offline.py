#!/usr/bin/env python3
# Expected to fail
"""P2: an open coflow gets its verdict, though one of its only keeper's two disks dies while the daemon is stopped.

The stop is clean, so the other disk has every record. The operator gives the dead one up. Expected: the coflow can be sealed.
With --control the disk lives.
"""

from addressed import Site
from device import Image
from pool import until
from rig import finish
from rigs.mishaps import CONTROL, said

with Site(1) as c:
    c.found(only=[])
    a, b = (Image(f"{c.home(0)}/{it}.image", f"{c.home(0)}/{it}", 1024) for it in "ab")
    c.start_on("a/d", "b/d")
    url = c.submit(0, {"open": True})[0]
    c.stop(0)
    CONTROL or b.shut_down()
    c.start(0)
    assert CONTROL or c.command(0, "disk", "remove", c.home(0) + "/b/d", "--give-up")
    assert until(lambda: c.outcome(0, url, 0) != "unavailable", 60)
    answer = c.call(0, "POST", url + "/seal?wait_ms=10000")
    c.stop(0)
    a.detach(), b.detach()
finish(said(answer) == "complete", f"the seal gives {said(answer)}")
