#!/usr/bin/env python3
"""A flow of 50 MiB is moved from a host of 40 MiB. A plain read there must give its bytes, or `wrong_host` with the
spare. With --control the host has room."""

import os
import sys

from rig import MIB, Cluster, finish

ROOM = (400 if "--control" in sys.argv else 40) * MIB
LIMIT = f"[storage]\nmax_bytes = {ROOM}\n"

with Cluster(4) as c:
    c.boot(lambda host, it: it.replace("[storage]\n", LIMIT) if host == 2 else it)
    data = os.urandom(50 * MIB)
    flows = [{"from": 1, "to": 2, "path": c.file("a", data)}]
    url = c.submit(0, {"flows": flows, "spares": [3]})[0]
    assert c.outcome(0, url, 30) == "complete"
    body = c.call(2, "GET", url + "/flows/0/0")[1]
is_guide = isinstance(body, dict) and (body["code"], body.get("host")) == (
    "wrong_host",
    3,
)
finish(body == data or is_guide, f"the read gave {body == data or body}")
