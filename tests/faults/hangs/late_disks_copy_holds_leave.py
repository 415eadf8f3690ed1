#!/usr/bin/env python3
"""A late disk's second copy of a flow keeps its host from leaving while an ordinary coflow is open.

Promise (copies.md): in an undecided coflow "the host stays until its part is done, and waits up to a quarter of the host
timeout more for a verdict".

Steps: host 0 has disks a and b. Disk b fails, and an open coflow's flow is saved on a. The host restarts with b mended and
a late, and fetches the flow again. Then a is mounted. Host 0 has the flow, and runs `tagflow leave`.
Expected: it leaves within a host timeout, which is 8 s. Came: it waits for as long as the coflow is open.
With --control both disks are mounted at the restart. With --restart the host restarts once more before it leaves.
With --complete the coflow is complete, and has lost another flow for good: "the host may go once another has all the rest".
"""

import glob
import os
import sys
import time

from addressed import Site
from device import Image
from pool import limits, until
from rig import finish
from rigs.copies import CONTROL, read, submit

COMPLETE = "--complete" in sys.argv
with Site(5) as c:
    a, b = (Image(f"{c.dir}/image-{it}", f"{c.dir}/{it}") for it in "ab")
    c.found(limits(host_timeout_ms=8000), only=[])
    c.edit(
        0,
        lambda text: text.replace(
            'dir = "data"', f"dir = {[a.point + '/d', b.point + '/d']}"
        ),
    )
    are_in_use = lambda: (
        {it["state"] for it in c.call(0, "GET", "/v1/host/disks")[1]} == {"in_use"}
    )
    for host in range(5):
        c.start(host)
    assert c.settled()
    c.stop(0)  # It leaves all records on both disks.
    c.start(0)
    assert c.settled()
    b.shut_down()
    url, data, paths = (
        submit(c, [(1, 0)] * 2, at=1)
        if COMPLETE
        else submit(c, [(1, 0)], at=1, open=True)
    )
    assert read(c, 0, url, 0, data) == "ok"
    c.stop(0)
    if COMPLETE:
        os.unlink(paths[1])
        for path in glob.glob(a.point + "/d/segment-*"):
            with open(path, "r+b") as segment:
                if (at := segment.read().find(data[1][5000:5016])) >= 0:
                    os.pwrite(segment.fileno(), b"damage", at)
                    os.fsync(segment)
    b.detach()
    b.mount()
    CONTROL or a.detach()
    c.start(0)
    assert until(lambda: read(c, 0, url, 0, data) == "ok", 30)
    CONTROL or a.mount()
    assert until(are_in_use, 30) and c.settled()
    assert not COMPLETE or until(lambda: read(c, 0, url, 1, data) == "data_lost", 30)
    if "--restart" in sys.argv:
        c.stop(0)
        c.start(0)
    start = time.time()
    has_left, took = c.command(0, "leave", seconds=40), time.time() - start
    has_left and c.kill(0)
    c.call(1, "POST", url + "/seal")
    assert (
        c.outcome(1, url, 30) == "complete"
        and read(c, 2, url, 0, data, anywhere=True) == "ok"
    )
    finish(
        has_left,
        f"the leave {'ended' if has_left else 'had not ended'} after {took:.0f} s",
    )
