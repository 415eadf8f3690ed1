#!/usr/bin/env python3
# Mechanism: the store's files
"""docs/storage.md: "`--give-up` still moves all that can be read".

Host 0 has 100 flows on disk A, and their sources are gone. After a restart it saves one flow of 100 bytes, which makes a
segment of one block. That block goes bad. The operator adds disk B, restarts, and removes A, with `--give-up` as told.

Expected: the 100 flows, which are in other files and sound, are moved. Came: the start takes the whole disk for missing.
`--give-up` moves nothing and succeeds, and all 100 give `data_lost`.

`--control` has the bad block at the start of a large segment instead, which costs one flow.
"""

import os
import sys

from addressed import Site
from device import Device, Image, Stage, run
from rig import finish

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
        c.start(0)
        c.save(1, 0, 100)
        c.stop(0)
        segments = sorted(
            (it for it in c.segments("a/d") if "journal" not in it), key=os.path.getsize
        )
        with open(segments[-1 if "--control" in sys.argv else 0], "rb") as file:
            block = file.read(48)
        run("umount", a)
        disk.bad = block
        run("mount", "-o", "loop", disk.node, a)

        c.start_on(a + "/d", b + "/d")
        c.settled(seconds=10)
        print(c.command(0, "disk", "list"))
        assert c.command(0, "disk", "remove", a + "/d") or c.command(
            0, "disk", "remove", "--give-up", a + "/d"
        )
        bodies = [c.call(0, "GET", f"{stage.url}/flows/0/{at}")[1] for at in range(100)]
        reads = [
            "ok" if body == data else body["code"]
            for body, data in zip(bodies, stage.data)
        ]
        c.stop(0)
    finally:
        disk.remove()
counts = {it: reads.count(it) for it in set(reads)}
finish(
    reads.count("ok") >= 99,
    f"a disk with one bad block is removed, and its flows give {counts}",
)
