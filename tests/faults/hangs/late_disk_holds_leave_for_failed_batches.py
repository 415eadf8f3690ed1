#!/usr/bin/env python3
"""`leave` never ends if a failed independent coflow's flow was fetched again while its disk was late.

Promise (copies.md): a failed coflow's "saved flows are copied", and the drain "returns when the host can be stopped".

Steps: host 0 has a saved batch of a cancelled independent coflow, whose source stays. It starts with a new disk and
without its old one, and is told to leave. Once another host has a whole copy, the old disk is mounted.
With --control the disk is mounted before the start. With --listed both disks have been in use before.
"""

import sys
from concurrent.futures import ThreadPoolExecutor

from pool import until
from rig import finish
from rigs.copies import CONTROL, holders, read, submit
from rigs.second_disk import SecondDisk

with SecondDisk(4) as c, ThreadPoolExecutor() as pool:
    disk = c.found_on_a()[0]
    url, data, _ = submit(c, [(1, 0)], at=1, open=True, independent=True)
    assert read(c, 0, url, 0, data) == "ok"
    assert c.call(1, "POST", url + "/cancel")[0] == 200
    c.stop(0)
    if "--listed" in sys.argv:
        c.start_with(0, "ab")
        c.stop(0)
    CONTROL or disk.detach()
    c.start_with(0, "ab")
    leaving = pool.submit(c.command, 0, "leave", seconds=150)
    until(
        lambda: len(holders(c, url, 1)) > 1 and "whole" in holders(c, url, 1).values(),
        5,
    )
    CONTROL or disk.mount()
    has_left, states = leaving.result() is not None, holders(c, url, 1)
finish(has_left, f"the host has left: {has_left}; the holders are {states}")
