#!/usr/bin/env python3
# Mechanism: the store's files
"""storage.md, Remove a disk: "That directory may be new or one that was used before, and the move may come after a start on it."

No fault. A lone host's files move from a to b, and later on to c. It is started once on a, where it rightly waits, and a is then removed
into c as the manual says. No file is away, so the coflow must be read. `--control` leaves out the second move.
"""

import sys

from rig import Cluster, finish


def edit(_, text):
    text = text.replace("call_timeout_ms = 20000", "call_timeout_ms = 2000")
    return text.replace('dir = "data"', 'dir = "a"')


with Cluster(1) as c:
    c.boot(edit)
    flow, last = c.save(0, 0, 100_000), "b"
    c.stop(0), c.move("a", "b"), c.start_on("b")
    if "--control" not in sys.argv:
        c.stop(0), c.move("b", last := "c"), c.start_on("c")
    c.stop(0), c.start_on("a"), c.stop(0)
    c.move("a", last), c.start_on(last)
    c.stop(0), c.start(0)
    got = c.check(0, *flow)
finish(got == "ok", f"with every file in its directory, a complete flow is read: {got}")
