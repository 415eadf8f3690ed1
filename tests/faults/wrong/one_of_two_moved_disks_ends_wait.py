#!/usr/bin/env python3
# Mechanism: the store's files
"""storage.md: a lone host whose `segment-*` files were taken away waits "until it starts with the files moved back".

No fault. The files of its disks a and b are moved to c and d, and it completes a coflow on c alone. Only d's are moved back, and it starts
on a and b. That coflow must be read, or be unavailable. With --control none are moved back."""

import sys

from rig import Cluster, finish


def edit(_, text):
    text = text.replace("call_timeout_ms = 20000", "call_timeout_ms = 2000")
    return text.replace('dir = "data"', 'dir = ["a", "b"]')


with Cluster(1) as c:
    c.boot(edit)
    c.save(0, 0, 100_000)
    c.stop(0), c.move("a", "c"), c.move("b", "d"), c.start_on("c")
    flow = c.save(0, 0, 100_000, issued=True)
    c.stop(0)
    if "--control" not in sys.argv:
        c.move("d", "b")
    c.start_on("a", "b")
    got = c.check(0, *flow)
finish(got in ("ok", "unavailable"), "the complete coflow gives " + got)
