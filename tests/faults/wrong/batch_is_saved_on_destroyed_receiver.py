#!/usr/bin/env python3
"""One receiver of an independent batch syncs its part and is destroyed. Long after, the batch's other flow arrives. `saved` lets the owner delete the sources, so it must not be said of flows that are known to be gone."""

import os
import time

from addressed import Site
from rig import finish
from streams import Stream

with Site(3) as c:
    c.found(
        lambda _, text: text.replace(
            "host_timeout_ms = 60000", "host_timeout_ms = 4000"
        )
    )
    c.machine(3, c.token(), [0], True)
    c.start(3)
    c.settled()
    s, data = Stream(c), os.urandom(5000)
    path = c.file("a", data)
    late = {"from": 1, "to": 2, "path": path + ".late", "late": True}
    s.call("PUT", "/batches/0", {"flows": [{"from": 1, "to": 3, "path": path}, late]})
    time.sleep(1)
    c.kill(3)
    assert c.command(0, "hosts", "destroyed", 3)
    time.sleep(10)
    os.rename(c.file("b", data), late["path"])
    fate, got = s.fate(0), data
    if fate == "saved":
        os.unlink(path)
        s.call("PUT", "/reroutes/0", {"receivers": [{"from": 3, "to": 0}]})
        got = s.read(0, 0)
finish(got == data, f"the batch is {fate}, and its stand-in's read gives {got[:20]}")
