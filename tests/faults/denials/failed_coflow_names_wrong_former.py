#!/usr/bin/env python3
"""A failed independent coflow sends the reader of a saved flow in a circle, between two hosts that do not have it.

Promise (api.md): `wrong_host` means "Read on the host that the error names". batches.md: "A failed coflow's saved
batches can be read until its release".

Steps: a saved batch has flow 0 on host 1 and flow 1 on host 2. They are rerouted to hosts 3 and 4, and the coflow is
cancelled before the flows have arrived there (links have 20 Mbit/s). A reader of flow 1 follows `wrong_host`. No fault.

Expected: it is led to host 2, which serves the flow.
Came: host 4 names host 1, which never had the flow, and host 1 names host 4.

With --control only host 2 is rerouted.
"""

import os
import re
import sys
import time

from rig import MIB, Cluster, finish
from streams import Stream

with Cluster(5) as c:
    c.boot(lambda _, text: re.sub(r"(?m)^gbps = .*", "gbps = 0.02", text))
    data = os.urandom(20 * MIB)
    path = c.file("a", data)
    s = Stream(c)
    s.add(0, [(1, 1, path), (2, 2, path)])
    assert s.fate(0) == "saved"
    moves = [{"from": 2, "to": 4}] + [{"from": 1, "to": 3}] * (
        "--control" not in sys.argv
    )
    s.call("PUT", "/reroutes/0", {"receivers": moves})
    s.call("POST", "/cancel")
    time.sleep(2)
    asked = [0]
    while len(asked) < 10:
        body = c.call(asked[-1], "GET", s.url + "/flows/0/1")[1]
        if not isinstance(body, dict) or body["code"] != "wrong_host":
            break
        asked.append(body["host"])
finish(body == data, f"the reader was sent to hosts {asked}")
