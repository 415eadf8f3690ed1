#!/usr/bin/env python3
# Mechanism: the store's files
"""storage.md: a lone host whose `segment-*` files were taken away waits "until it starts with the files moved back".

Its files are moved from a to b, where it runs and is killed. They are moved back.
Its coflows must be read. With --readonly b turns read-only before a clean stop instead. With --control it stops cleanly."""

import os
import subprocess
import sys

from rig import Cluster, finish


def edit(_, text):
    text = text.replace("call_timeout_ms = 20000", "call_timeout_ms = 1000")
    return text.replace('dir = "data"', 'dir = "a"')


with Cluster(1) as c:
    c.boot(edit)
    a, b = c.home(0) + "/a", c.home(0) + "/b"
    flows = [c.save(0, 0, 100_000)]
    c.stop(0), c.move("a", "b"), c.start_on("b")
    flows.append(c.save(0, 0, 100_000))
    if "--readonly" in sys.argv:
        subprocess.run(["chattr", "+i", b], check=True)
        c.stop(0)
        subprocess.run(["chattr", "-i", b], check=True)
    else:
        c.stop(0) if "--control" in sys.argv else c.kill(0)
    c.move("b", "a")
    c.start_on("a")
    got = [c.check(0, *flow) for flow in flows]
    c.stop(0), c.start(0)
    got += [c.check(0, *flow) for flow in flows]
    if "-v" in sys.argv:
        print(
            os.listdir(a), open(c.home(0) + "/log").read(), c.submit(0, {"flows": []})
        )
finish(set(got) == {"ok"}, f"after the move and a restart, the coflows give {got}")
