#!/usr/bin/env python3
"""docs/api.md, `await_senders`: "The coflow's calls wait up to the host timeout for a silent sender". docs/lost-hosts.md:
"The 60 s count from then, however long the host has been dead." docs/sources.md: "Leave the named bytes alone until the answer."

A sender has been paused for just over the host timeout, and wakes 14 s into the adding of a batch, under `await_senders`, that
names an open file. The owner leaves the file alone until the answer, and then reuses it.
Expected: the call waits, and the coflow has the bytes of the call, or fails. Came: it is answered after half the call timeout, and the
coflow completes with the later bytes. With --control the pause begins just before the call.
"""

import os
import sys
import threading
import time

from addressed import Site
from pool import limits
from rig import finish

with Site(6) as c:
    c.found(limits(host_timeout_ms=20_000))
    c.settled()
    url = c.submit(0, {"open": True, "await_senders": True})[0]
    c.pause(5)
    if "--control" not in sys.argv:
        flow = {"from": 5, "to": 1, "path": "tagflow:filler"}
        assert c.outcome(0, c.submit(0, {"flows": [flow]})[0], 30) == "host_lost"
    named, later = os.urandom(50_000), os.urandom(50_000)
    flow = {"from": 5, "to": 1, "path": c.file("spill", named)}
    with open(flow["path"], "r+b") as spill:
        threading.Timer(14, c.wake, [5]).start()
        began = time.time()
        status, body = c.call(0, "PUT", url + "/batches/0", {"flows": [flow]})
        took = time.time() - began
        assert status == 200, body
        spill.write(later)
    c.call(0, "POST", url + "/seal")
    outcome = c.outcome(0, url, 30)
    got = c.check(1, url, named)
finish(
    got == "ok",
    f"the call took {took:.1f} s, the coflow is {outcome}, and the read gives: {got}",
)
