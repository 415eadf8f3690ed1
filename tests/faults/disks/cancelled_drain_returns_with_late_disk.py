#!/usr/bin/env python3
# Expected to fail
"""membership.md: a host drains "until `drain --cancel`" (F11).

Both disks work at the cancel. The host is killed just after it, and starts with one disk late. Each disk is tried in turn.
Expected: it does not drain. With --control both disks are on time.
"""

import sys
import time

from device import Image
from pool import limits, until
from rig import finish
from rigs.second_disk import SecondDisk

with SecondDisk(4) as c:
    c.found(limits(call_timeout_ms=3000, host_timeout_ms=3000), only=[])
    disks = [Image(f"{c.home(0)}/{it}.img", f"{c.home(0)}/{it}") for it in "ab"]
    c.start_with(0, "ab")
    for host in 1, 2, 3:
        c.start(host)
    for late in disks[::-1] * 2:
        assert c.settled()
        assert c.command(0, "drain", "--move", "--wait") is not None
        time.sleep(1.5)  # Both journals have the drain.
        assert c.command(0, "drain", "--cancel") is not None
        c.kill(0)
        "--control" in sys.argv or late.detach()
        c.start(0)
        "--control" in sys.argv or late.mount()
        c.await_disks(0)
        if drains := until(lambda: c.info(0)["draining"], 2):
            break
finish(not drains, f"draining after the cancel: {bool(drains)}")
