#!/usr/bin/env python3
# Mechanism: the store's files
"""storage.md, Remove a disk: "That directory may be new or one that was used before, and the move may come after a start on it."

A receiver crashes and moves from disk a to disks b and c, where it saves more. It crashes again, and the segments are moved back without
their journal, one disk at a time, with a start after each. Every flow must be read. `--control` moves both disks at once.
"""

import os
import sys

from rig import MIB, Cluster, finish

with Cluster(3) as c:
    c.boot(lambda _, text: text.replace('dir = "data"', 'dir = "a"'))
    saved = [c.save(1, 0, MIB)]
    c.kill(0), c.move("a", "b"), c.start_on("b", "c")
    while len(saved) < 10 or not c.segments("c"):
        assert len(saved) < 200, "one disk took every flow"
        saved.append(c.save(1, 0, MIB))
    c.kill(0)
    # The disk with the latest flows goes first, so the other's look old.
    last = lambda disk: max(map(os.path.getmtime, c.segments(disk)))
    first, second = sorted("bc", key=last, reverse=True)
    c.move(first, "a")
    if "--control" not in sys.argv:
        c.start_on("a"), c.stop(0)
    c.move(second, "a"), c.start_on("a")
    lost = [it for it in (c.check(0, *flow) for flow in saved) if it != "ok"]
finish(not lost, f"{len(lost)} of {len(saved)} complete flows are not read {set(lost)}")
