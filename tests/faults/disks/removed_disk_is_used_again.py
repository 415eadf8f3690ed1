#!/usr/bin/env python3
"""A disk that has been removed must take no flows after a start that misses the other disk.

Promise (storage.md): "A removed path stays out of use until it is added again, or a start does not list it". The command
says that it "is removed, and can be unmounted".

Steps: host 0 of three has disks a and b. `disk remove` empties b, which stays mounted and listed for now. At the next
start a is mounted a moment late. Coflows complete. The operator then takes b away, as the command has allowed.
Expected: b stays removed, and every flow can be read. With --control a is mounted in time.
"""

import sys

from device import Stage
from pool import until
from rig import finish
from rigs.second_disk import SecondDisk


def states():
    status, disks = c.call(0, "GET", "/v1/host/disks")
    return [it["state"] for it in disks] if status == 200 else [None, None]


late = "--control" not in sys.argv
with SecondDisk(3) as c:
    a, home = c.found_on_a()[0], c.home(0)
    c.stop(0)
    c.start_with(0, "ab")
    assert c.settled()
    assert "can be unmounted" in c.command(0, "disk", "remove", home + "/b/d")
    c.stop(0)
    late and a.detach()
    c.start(0)
    late and a.mount()
    assert until(lambda: states()[0] == "in_use", 60) and c.settled()
    until(lambda: states()[1] == "removed", 20)
    seen, stage = states(), Stage(c).without_sources()
    c.stop(0)
    c.start_with(0, "a")
    reads = stage.read()
finish(reads == {"ok"}, f"the disks were {seen}; without b the flows give {reads}")
