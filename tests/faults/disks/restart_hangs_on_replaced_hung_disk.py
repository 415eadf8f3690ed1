#!/usr/bin/env python3
"""A daemon that starts again by itself must serve, though a hung disk that has been replaced still has its calls.

Promise (storage.md): "Its API is closed for that moment", "Use `umount --lazy` if it hangs", "Mounting an empty disk in
another's place ... also gives it up", and "If each missing disk turns out to be empty, or is given up, the host goes on".

Steps: a founder's first start has disks b and h, and h hangs. The operator unmounts h lazily, and mounts an empty disk there.
With --late, a host with a saved flow on a gets b and h, h is replaced in the same way, and a is then mounted late.
With --root, h is no store's disk but has one of the `roots`, and only a is mounted late.
With --control the old disk answers again once it is unmounted. Needs root, FUSE and loop devices.
"""

import sys
from contextlib import suppress

from device import Device, Image, run
from pool import until
from rig import MIB, finish
from rigs.second_disk import SecondDisk

ROOT = "--root" in sys.argv
LATE = ROOT or "--late" in sys.argv
with SecondDisk(1) as c:
    [a], home = c.found_on_a(), c.home(0)
    saved = c.save(0, 0, 1_000)
    h = Device(home + "/h", home + "/h", 64 * MIB)
    try:
        c.stop(0)
        c.let_found()
        a.detach()
        run("umount", h.point)
        run("mount", "-o", "loop", h.node, h.point)  # So that nothing is cached.
        h.answers.clear()
        if ROOT:
            c.edit(
                0, lambda it: it.replace("roots = [", f'roots = ["{h.point}/in", ', 1)
            )
        with suppress(RuntimeError):
            c.start_on(
                *[home + "/a/d"] * LATE, home + "/b/d", *[h.point + "/d"] * (not ROOT)
            )
        assert until(lambda: "epoch" in c.info(0), 60)
        ROOT or run("umount", "--lazy", h.point)
        if "--control" in sys.argv:
            h.answers.set()
        ROOT or Image(home + "/new.img", h.point)
        if LATE:
            assert ROOT or until(
                lambda: c.call(0, "GET", "/v1/host/disks")[1][2]["state"] == "in_use",
                30,
            )
            a.mount()
        good = until(lambda: c.info(0).get("epoch"), 15 if ROOT else 90)
        about = c.info(0).get("code", "an answer")
        place = open(f"/proc/{c.daemons[0].pid}/wchan").read()
        last = open(home + "/log").read().splitlines()[-1][28:]
    finally:
        h.answers.set()
        c.kill(0)
        h.remove()
finish(
    good,
    f"GET /v1/host gives {about}, the daemon is in {place}, and last logged {last!r}",
)
