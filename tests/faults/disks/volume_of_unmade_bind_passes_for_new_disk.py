#!/usr/bin/env python3
"""storage.md: a container's volume that has been in use, and is empty, counts as missing until `tagflow disk add`.

Steps: a lone host has two volumes, from a file system that it cannot see. The second's source is a bind mount within
that file system. At a restart the bind has not been made, so the volume shows the empty directory beneath.
Expected: nothing is written there, no flow gives `data_lost`, and all are served once the bind is back.
An empty volume is then taken into use by the command. With --control the bind is always made.
"""

import os
import sys

from device import Image, run
from pool import limits, until
from rig import finish
from rigs.second_disk import SecondDisk


def start_container(c, is_bound):
    outside.mount()
    for name in "a", "real", "point":
        os.makedirs(f"{outside.point}/{name}", exist_ok=True)
    if is_bound:
        run("mount", "--bind", outside.point + "/real", outside.point + "/point")
    for source, volume in ("a", "a"), ("point", "b"):
        run(
            "mount",
            "--mkdir",
            "--bind",
            f"{outside.point}/{source}",
            f"{home}/{volume}",
        )
    outside.detach()
    c.start_with(0, "ab")


def stop_container(c):
    c.stop(0)
    run("umount", home + "/a", home + "/b")


with SecondDisk(1) as c:
    c.found(limits(call_timeout_ms=2000), only=[])
    home = c.home(0)
    outside = Image(c.dir + "/outside.img", c.dir + "/outside")
    outside.detach()
    start_container(c, True)
    saved = [c.save(0, 0, 200_000) for _ in range(8)]
    stop_container(c)

    start_container(c, "--control" in sys.argv)
    away = {c.check(0, *it) for it in saved}
    written = [] if "--control" in sys.argv else os.listdir(home + "/b")
    stop_container(c)
    start_container(c, True)
    back = {c.check(0, *it) for it in saved}
    stop_container(c)

    start_container(c, False)
    assert c.command(0, "disk", "add", home + "/b/d")
    assert until(lambda: c.segments("b/d"), 10)
finish(
    not written and away <= {"ok", "unavailable"} and back == {"ok"},
    f"without the bind, flows give {away} and the volume gains {written}; with it, {back}",
)
