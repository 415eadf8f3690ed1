#!/usr/bin/env python3
# Mechanism: the store's files
"""A plain `tagflow leave` loses nothing. The receiver of a complete coflow has lost its disk, and is fetching the flow again when its sender is told to leave."""

import os
import time

from addressed import Site
from rig import MIB, finish

with Site(3) as c:
    c.found(lambda _, text: text.replace("gbps = 1.0", "gbps = 0.1"))
    c.machine(3, c.token(), [0], True)
    c.start(3)
    c.settled()
    data = os.urandom(40 * MIB)
    url = c.submit(0, {"flows": [{"from": 3, "to": 1, "path": c.file("a", data)}]})[0]
    assert c.outcome(0, url, 30) == "complete"
    c.kill(1)
    c.wipe(1)
    c.start(1)
    while not any(os.path.getsize(it) for it in c.segments("data", 1)):
        time.sleep(0.05)
    said = c.command(3, "leave", seconds=30)
    c.kill(3)
    got = c.check(1, url, data)
finish(said and got == "ok", f"leave said {said!r}, and the flow gives {got}")
