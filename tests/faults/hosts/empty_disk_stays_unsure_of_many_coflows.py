#!/usr/bin/env python3
"""A keeper that starts with an empty disk stays unsure of thousands of coflows, in an idle cluster.

Promise (failures.md): a keeper that restarts "catches up on each older coflow within 5 s ... It is done when
`tagflow_handovers_left` returns to 0". Until then no other keeper of three may be down.

Steps: three stable hosts with default settings have 10,000 open coflows, or 2,000 with --control. One of them is
killed, and starts with an empty disk.

Expected: its `handovers_left` is 0 within 30 s. Came: it stays at thousands, while nothing happens."""

import sys
from concurrent.futures import ThreadPoolExecutor

from addressed import Site
from pool import until
from rig import finish


def open_one(turn):
    assert until(lambda: c.submit(turn % 2, {"open": True})[1] == 200, 30)


with Site(3) as c:
    c.found()
    c.token()
    assert c.settled()
    with ThreadPoolExecutor(16) as pool:
        list(pool.map(open_one, range(2_000 if "--control" in sys.argv else 10_000)))
    c.kill(2)
    c.wipe(2)
    c.start(2)
    left = []
    for _ in range(3):
        c.settled(seconds=10)
        left.append(c.info(2)["handovers_left"])
finish(
    left[-1] == 0,
    "within 10, 20 and 30 s of its start, host 2's `handovers_left` was %s" % left,
)
