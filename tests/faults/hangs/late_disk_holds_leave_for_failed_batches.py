#!/usr/bin/env python3
"""`leave` ends although a failed independent coflow's flow was fetched again while its disk was late.

Promise (copies.md): a failed coflow's "saved flows are copied", and the drain "returns when the host can be stopped".

Host 0 has a saved batch of a cancelled independent coflow, whose source stays. It starts on a disk whose journal
is older than the coflow, without the disk that has the flow, and is told to leave.
Once another host has a whole copy, the missing disk is mounted.
With --control the disk is mounted before the start.
"""

import os
from concurrent.futures import ThreadPoolExecutor

from pool import limits, until
from rig import finish
from rigs.copies import CONTROL, holders, read, submit
from rigs.second_disk import SecondDisk

with SecondDisk(4) as c, ThreadPoolExecutor() as pool:
    disk = c.found_on_a()[0]
    c.outdate_b(0)
    url, data, paths = submit(c, [(1, 0)], at=1, open=True, independent=True)
    assert read(c, 0, url, 0, data) == "ok"
    assert c.call(1, "POST", url + "/cancel")[0] == 200
    c.stop(0)
    c.edit(0, lambda text: limits(host_timeout_ms=8000)(0, text))
    c.mend_b(0)
    CONTROL or disk.detach()
    c.start_with(0, "ab")
    leaving = pool.submit(c.command, 0, "leave", seconds=90)
    assert until(
        lambda: any(host and it == "whole" for host, it in holders(c, url, 1).items()),
        60,
    )
    CONTROL or disk.mount()
    has_left, states = leaving.result() is not None, holders(c, url, 1)
    c.stop(0)
    os.unlink(paths[0])
    got = read(c, 1, url, 0, data, anywhere=True)
finish(
    has_left and got == "ok",
    f"the host has left: {has_left}; the holders are {states}; a read gives {got}",
)
