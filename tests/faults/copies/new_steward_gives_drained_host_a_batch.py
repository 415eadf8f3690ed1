#!/usr/bin/env python3
"""A drained host takes a batch if the coflow has just got a new steward.

Promise: membership.md says that a drain has the host "refuse new coflows with `draining`, even after a restart".
copies.md says that the drain "returns when the host can be stopped", and that an independent coflow cannot then give it
a batch: "the batch fails with `draining`".

Steps: host 4 is told that it "is drained, and can be removed". The daemon that admitted an independent coflow stops.
The owner adds a batch for host 4, hears `saved`, and deletes the source. The operator switches host 4 off.
Expected: the batch fails with `draining`. Came: it is saved on host 4 alone, and goes with it.
With --control the admitting daemon goes on running.
"""

import os

from addressed import Site
from rig import finish
from rigs.open_coflows import CONTROL, found, read
from streams import Stream

with Site(4) as c:
    found(c, [4, 5])
    s, data = Stream(c, host=5), os.urandom(100_000)
    said = c.command(4, "drain", "--move", "--wait", seconds=20)
    assert "can be removed" in said
    s.host, path = 1, c.file("map", data)
    if not CONTROL:
        c.stop(5)
    added = s.add(0, [(1, 4, path)])
    fate = added if isinstance(added, str) else s.fate(0)
    after = ""
    if fate == "saved":
        os.unlink(path)
        c.stop(4)
        assert c.command(0, "hosts", "remove", 4) is not None
        after = "; a read then gives " + read(c, 1, s.url, data, "?anywhere=true")
finish(fate == "draining", f"after {said.strip()!r} its batch is {fate}{after}")
