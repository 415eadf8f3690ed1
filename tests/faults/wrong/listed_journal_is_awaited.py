#!/usr/bin/env python3
# Mechanism: the store's files
"""storage.md: a lone host waits for `segment-*` files that were taken away, until they are back or their new directory is listed.

No fault. A lone host moves from a to b, where a coflow is opened. It is started twice on a alone, and then on a and b, where that must be open.
With the files moved on to c it must wait again, though a has had more starts than b. `--control` leaves out the starts on a alone.
"""

import sys

from rig import Cluster, finish


def edit(_, text):
    text = text.replace("call_timeout_ms = 20000", "call_timeout_ms = 3000")
    return text.replace('dir = "data"', 'dir = "a"')


got = []
for moves_on in False, True:
    with Cluster(1) as c:
        c.boot(edit)
        c.stop(0), c.move("a", "b"), c.start_on("b")
        url = c.submit(0, {"open": True})[0]
        c.stop(0)
        if moves_on:
            c.move("b", "c")
        for _ in range(0 if "--control" in sys.argv else 2):
            c.start_on("a"), c.stop(0)
        c.start_on("a", "b")
        got.append(c.outcome(0, url, 0))
finish(
    got == ["open", "unavailable"],
    f"the coflow is {got[0]}, and {got[1]} if the files have moved on",
)
