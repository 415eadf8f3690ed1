#!/usr/bin/env python3
"""storage.md: "A daemon starts as long as one directory can be read".

A new machine with a stable token has two disks, of which one is dead. An operator then drains one of the three founders.

Expected: the machine works in the cluster, and the drain ends. Came: it is admitted as an active stable host,
passes /healthz and says nothing, so no group moves. With --control both of its disks work.
"""

from device import Image
from pool import limits, until
from rig import finish
from rigs.mishaps import CONTROL
from rigs.second_disk import SecondDisk

with SecondDisk(3) as c:
    c.found(limits(call_timeout_ms=3000))
    assert c.settled()
    c.machine(3, c.token(), [0])
    _, b = (Image(f"{c.home(3)}/{it}.img", f"{c.home(3)}/{it}") for it in "ab")
    CONTROL or b.shut_down()
    c.start_with(3, "ab")
    assert until(lambda: 3 in c.standings(1), 60)
    drained = c.command(1, "drain", "--wait", seconds=90) is not None
    standing, health = c.standings(0).get(3), c.call(3, "GET", "/healthz")[0]
finish(
    drained,
    f"drained: {drained}; host 3 is {standing}, and its /healthz gives {health}",
)
