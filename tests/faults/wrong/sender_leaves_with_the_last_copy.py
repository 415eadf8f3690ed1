#!/usr/bin/env python3
"""A plain `tagflow leave` loses nothing. The only receiver of a complete coflow has just been destroyed when its sender is told to leave."""

import os

from addressed import Site
from rig import MIB, finish

with Site(4) as c:
    c.found(lambda _, text: text.replace("timeout_ms = 60000", "timeout_ms = 8000"))
    c.machine(4, c.token(), [0], True)
    c.start(4)
    c.settled()
    data = os.urandom(4 * MIB)
    url = c.submit(0, {"flows": [{"from": 4, "to": 1, "path": c.file("a", data)}]})[0]
    assert c.outcome(0, url, 30) == "complete"
    c.kill(1)
    said = c.command(4, "leave", seconds=30)
    c.kill(4)
    got = [c.check(host, url, data) for host in (0, 2, 3)]
finish(said and "ok" in got, f"leave said {said!r}, and the other hosts give {got}")
