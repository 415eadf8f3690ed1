#!/usr/bin/env python3
"""docs/membership.md: `tagflow leave` "returns when you can stop the daemon".

A host has sent a flow of an open coflow. Its `leave` is interrupted while it gives its votes away, and is run again.
Expected: the second one returns. Came: the host leaves, and the command says for ever that coflows still need it.
With --control the first one is not interrupted.
"""

import os
import subprocess
import sys

from addressed import Site
from pool import until
from rig import BINARY, finish, new_id

CONTROL = "--control" in sys.argv

with Site(7) as c:
    c.found()
    c.settled()
    url = c.submit(0, {"open": True})[0]
    flow = {"from": 1, "to": 2, "path": c.file(new_id(), os.urandom(5000))}
    assert c.call(0, "PUT", url + "/batches/0", {"flows": [flow]})[0] == 200
    if not CONTROL:
        first = subprocess.Popen([BINARY, "leave", "--socket", c.home(1) + "/api.sock"])
        assert until(lambda: c.standings(0).get(1) == "left", 90)
        first.terminate()
    ended = c.command(1, "leave", seconds=90)
    info = c.info(1)
finish(
    ended,
    f"`leave` {'ended' if ended else 'has not ended in 90 s'}: "
    f"has_left {info['has_left']}, unmoved_coflows {info.get('unmoved_coflows')}",
)
