#!/usr/bin/env python3
# Mechanism: the store's files
"""docs/storage.md: "`--give-up` still moves all that can be read".

Host 0 has 100 flows on disk A, and their sources are gone. The first block of a segment goes bad, and the host restarts
without A. The operator mounts the failing disk read-only, to save what is on it, and removes it.

Expected: 99 flows are moved, and a plain removal fails for the other. Came: no flow of that segment is moved, and all give
`data_lost`.

`--control` mounts the disk for writing.
"""

import os
import sys
import time

from addressed import Site
from device import Device, Image, Stage, run
from rig import finish


def read_all():
    bodies = [c.call(0, "GET", f"{stage.url}/flows/0/{at}")[1] for at in range(100)]
    return [
        "ok" if body == data else body["code"] for body, data in zip(bodies, stage.data)
    ]


with Site(3) as c:
    c.found()
    c.stop(0)
    a, b = (c.home(0) + it for it in ("/a", "/b"))
    disk, _ = Device(a, a, 256 << 20), Image(b + ".img", b)
    try:
        c.start_on(a + "/d")
        assert c.settled()
        stage = Stage(c, 100, 50_000).without_sources()
        c.stop(0)
        c.start_on(a + "/d", b + "/d")
        c.stop(0)
        segments = sorted(
            (it for it in c.segments("a/d") if "journal" not in it), key=os.path.getsize
        )
        with open(segments[-1], "rb") as file:
            block = file.read(48)
        run("umount", a)
        disk.bad = block

        c.start(0)
        c.settled(seconds=10)
        run(
            "mount",
            "-o",
            "loop" if "--control" in sys.argv else "loop,ro",
            disk.node,
            a,
        )
        time.sleep(8)
        print(c.command(0, "disk", "list"))
        is_plain = c.command(0, "disk", "remove", a + "/d")
        assert is_plain or c.command(0, "disk", "remove", "--give-up", a + "/d")
        reads = read_all()
        c.stop(0)
    finally:
        disk.remove()
counts = {it: reads.count(it) for it in set(reads)}
finish(
    reads.count("ok") >= 99,
    f"a disk with one bad block is removed {'without' if is_plain else 'with'} --give-up, and its flows give {counts}",
)
