#!/usr/bin/env python3
# Mechanism: the store's files
"""storage.md, Remove a disk: "That directory may be new or one that was used before".

A stopped lone host's directory is backed up with `cp -a`. The host runs on the original, and then on the copy. The copy's `segment-*` files
are moved to the original. Every flow must be read. With --control the two are first listed together once.
With --beside the files go to a new directory, which is listed with the original."""

import subprocess
import sys
import time

from rig import Cluster, finish

with Cluster(1) as c:
    c.boot(lambda _, text: text.replace('dir = "data"', 'dir = "a"'))
    flows = [c.save(0, 0, 100_000)]
    c.stop(0)
    subprocess.run(["cp", "-a", "a", "copy"], cwd=c.home(0), check=True)
    for disk in "a", "copy":
        c.start_on(disk), c.restore()
        flows.append(c.save(0, 0, 100_000, issued=disk == "copy"))
        c.stop(0)
    if "--control" in sys.argv:
        c.start_on("a", "copy"), time.sleep(2), c.stop(0)
    disks = ["a", "new"] if "--beside" in sys.argv else ["a"]
    c.move("copy", disks[-1]), c.start_on(*disks)
    got = [c.check(0, *flow) for flow in flows]
finish(set(got) == {"ok"}, f"the shared, the original's and the copy's flow give {got}")
