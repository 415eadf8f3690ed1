#!/usr/bin/env python3
"""`leave` does not end if a late disk brings flows that have meanwhile been moved off the host.

Promise (copies.md): the drain "returns when the host can be stopped". It waits for a disk "until that is mounted".

Steps: host 0 has a complete coflow's flow, whose source stays. It starts with a new disk and without its old one, and is
told to leave. Once another host alone holds the flow, the old disk is mounted, as the command asks.
With --control the disk is mounted before the start. With --listed both disks have been in use before.
"""

import sys
from concurrent.futures import ThreadPoolExecutor

from pool import limits, until
from rig import finish
from rigs.copies import CONTROL, holders, submit
from rigs.second_disk import SecondDisk

with SecondDisk(4) as c, ThreadPoolExecutor() as pool:
    disk = c.found_on_a()[0]
    url = submit(c, [(1, 0)], at=1)[0]
    c.stop(0)
    # It waits this long for stewards after such a start.
    c.edit(0, lambda text: limits(host_timeout_ms=8000)(0, text))
    if "--listed" in sys.argv:
        c.start_with(0, "ab")
        c.stop(0)
    CONTROL or disk.detach()
    c.start_with(0, "ab")
    leaving = pool.submit(c.command, 0, "leave", seconds=90)
    until(lambda: 0 not in (holders(c, url, 1) or [0]), 5)
    CONTROL or disk.mount()
    has_left, states = leaving.result() is not None, holders(c, url, 1)
finish(has_left, f"the host has left: {has_left}; the holders are {states}")
