#!/usr/bin/env python3
"""A former receiver has been told that it can go. It must refuse another batch, and stay free to go."""

import os

from addressed import Site
from rig import finish
from streams import Stream

with Site(4) as c:
    c.found()
    for host in 4, 5:
        c.machine(host, c.token(), [0], True)
        c.start(host)
    c.settled()
    s, data = Stream(c), os.urandom(100_000)
    s.call("PUT", "/batches/0/bytes", data, host=4)
    s.call("PUT", "/reroutes/0", {"receivers": [{"from": 4, "to": 5}]})
    assert s.read(5, 0) == data
    assert c.command(4, "drain", "--move", "--wait", seconds=10)
    added = s.add(1, [(2, 4, c.file("a", data))])
    fate = added if isinstance(added, str) else s.fate(1)
    left = c.command(4, "leave", seconds=4)
finish(
    fate == "draining" and left, f"the batch is {fate}, and leave returns: {bool(left)}"
)
