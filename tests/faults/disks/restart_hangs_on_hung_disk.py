#!/usr/bin/env python3
"""A daemon that starts again by itself must serve, though one of its disks hangs.

Promise (storage.md): "A daemon starts as long as one directory can be read", "Its API is closed for that moment", and
"Give up a dead disk: Remove it with --give-up". membership.md: a host founds once its missing disk is given up.

Steps: a lone host with a saved flow on disk a gets two more disks. Disk h hangs, and a is mounted late. Then h is given up.
With --give-up, a founder's first start has h and b, and the operator gives h up, as its warning says.
With --control h does not hang, but is not mounted. Needs root, FUSE and loop devices.
"""

import sys
from contextlib import suppress

from device import Device, run
from pool import until
from rig import MIB, finish
from rigs.second_disk import SecondDisk

GIVES_UP = "--give-up" in sys.argv
with SecondDisk(1) as c:
    [a], home = c.found_on_a(), c.home(0)
    saved = c.save(0, 0, 1_000)
    h = Device(home + "/h", home + "/h", 64 * MIB)
    try:
        c.stop(0)
        a.detach()
        run("umount", h.point)
        if "--control" in sys.argv:
            h.point = home + "/a/none"
        else:
            run("mount", "-o", "loop", h.node, h.point)  # So that nothing is cached.
            h.answers.clear()
        listed = [] if GIVES_UP else [home + "/a/d"]
        # A start waits for the disk that hangs, which can outlast the rig's patience.
        with suppress(RuntimeError):
            c.start_on(*listed, home + "/b/d", h.point + "/d")
        assert until(lambda: "epoch" in c.info(0), 60)
        if not GIVES_UP:
            a.mount()
        good = GIVES_UP or until(lambda: c.info(0).get("epoch"), 60)
        if good:
            c.command(0, "disk", "remove", "--give-up", h.point + "/d")
            good = until(lambda: c.info(0).get("epoch"), 60)
        if good:
            flow = c.save(0, 0, 1_000) if GIVES_UP else saved
            good = until(lambda: c.check(0, *flow) == "ok", 60)
        about = c.info(0).get("code", "an answer")
        place = open(f"/proc/{c.daemons[0].pid}/wchan").read()
    finally:
        h.answers.set()
        c.kill(0)
        h.remove()
finish(good, f"GET /v1/host gives {about}, and the daemon is in {place}")
