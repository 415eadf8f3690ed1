#!/usr/bin/env python3
"""A sender whose source has changed can never leave, if the flow's receiver, which also sent, has been destroyed.

Promise (copies.md, Moving flows off a host): the move "waits until a live holder has read back each flow that this
host sent, unless its source has changed or gone". If a coflow "has lost flows for good, the host may go once another
has all the rest".

Steps: a coflow has flows from hosts 1 and 2 to host 2, as in any shuffle whose mappers are reducers too. It
completes, and its sources are then rewritten. Host 2 dies and is declared destroyed. Host 1, which holds no flow and
has no good source, runs `tagflow leave`. The host timeout is 4 s.

Expected: it leaves. Came: the command waits until the coflow is released.
With --control the second flow comes from a live host.
"""

import os
import sys

from pool import Pool, limits
from rig import finish

with Pool(8) as c:
    c.boot(limits(host_timeout_ms=4000))
    senders = [1, 3 if "--control" in sys.argv else 2]
    flows = [
        {"from": n, "to": 2, "path": c.file(str(n), os.urandom(1000))} for n in senders
    ]
    url = c.submit(0, {"open": True})[0]
    assert c.call(0, "PUT", url + "/batches/0", {"flows": flows})[0] == 200
    assert c.call(0, "POST", url + "/seal?wait_ms=20000")[1]["state"] == "complete"
    for flow in flows:
        c.file(os.path.basename(flow["path"]), os.urandom(1000))
    c.kill(2)
    c.command(0, "hosts", "destroyed", 2)
    said = c.command(1, "leave", seconds=30)
    risks = c.call(0, "GET", url)[1].get("at_risk")
    finish(
        said is not None,
        f"leave {'returned' if said else 'still waits after 30 s'}, with at_risk {risks}",
    )
