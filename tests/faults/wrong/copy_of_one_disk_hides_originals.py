#!/usr/bin/env python3
"""storage.md: "Disks may leave and return in any order".

A host's two directories are copied, and it saves more flows. It then runs on the copies, on one copy and one original, and on the originals.
Those flows must be read. With --control the copy and the original are never mixed. With --busy it saves more on the copies than the originals have."""

import sys

from rig import Cluster, back_up, finish

with Cluster(1) as c:
    c.boot(lambda _, text: text.replace('dir = "data"', 'dir = ["a", "b"]'))
    c.save(0, 0, 100_000)
    for name in "ab":
        back_up(f"{c.home(0)}/{name}", f"{c.home(0)}/{name}-copy")
    saved = [c.save(0, 0, 100_000) for _ in range(4)]
    c.stop(0), c.start_on("a-copy", "b-copy"), c.restore()
    for _ in range(12 * ("--busy" in sys.argv)):
        c.save(0, 0, 100_000, issued=True)
    if "--control" not in sys.argv:
        c.stop(0), c.start_on("a-copy", "b")
    c.stop(0), c.start_on("a", "b")
    got = [c.check(0, *flow) for flow in saved]
finish(set(got) == {"ok"}, f"the flows give {got}")
