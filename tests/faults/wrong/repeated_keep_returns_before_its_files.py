#!/usr/bin/env python3
"""The answer to a call that hands over two files is lost with the host's disk. Its repeat may return only once both are synced again."""

import os

from addressed import Site
from rig import MIB, finish
from streams import Stream

with Site(4) as c:
    c.found()
    c.settled()
    s, data = Stream(c), os.urandom(MIB) * 200
    files = {"paths": [c.file("index", b"small"), c.file("data", data)]}
    s.call("PUT", "/batches/0/files", files, host=3)
    c.kill(3)
    c.wipe(3)
    c.start(3)
    assert "paths" in s.call("PUT", "/batches/0/files", files, host=3)
    c.file("data", b"the next task's")
    got = s.read(3, 0, 1)
finish(
    got == data, f"the repeat said that both are kept, and the second gives {got[:20]}"
)
