#!/usr/bin/env python3
# Mechanism: the store's files
"""storage.md: a lone host waits "until it starts with the files moved back". No fault.

Its files move from a to d. It is started on a, whose files then move to b, and on a again. Then a's and b's files are all moved to d.
No file is away, so the coflow must be read. With --control b's are moved to d in a step of their own, with a start between."""

import sys

from rig import Cluster, finish


def edit(_, text):
    text = text.replace("call_timeout_ms = 20000", "call_timeout_ms = 2000")
    return text.replace('dir = "data"', 'dir = "a"')


with Cluster(1) as c:
    c.boot(edit)
    flow = c.save(0, 0, 100_000)
    c.stop(0), c.move("a", "d"), c.start_on("d"), c.stop(0)
    c.start_on("a"), c.stop(0), c.move("a", "b"), c.start_on("a"), c.stop(0)
    c.move("b", "d")
    if "--control" in sys.argv:
        c.start_on("d"), c.stop(0)
    c.move("a", "d"), c.start_on("d")
    got = c.check(0, *flow)
    c.stop(0), c.start(0)
    later = c.check(0, *flow)
finish(
    got == "ok",
    f"with every file here the flow gives {got}, and after a restart {later}",
)
