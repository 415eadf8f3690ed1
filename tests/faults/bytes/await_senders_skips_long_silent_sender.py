#!/usr/bin/env python3
"""docs/sources.md: a call waits for a silent sender. docs/lost-hosts.md:
"The 60 s count from then, however long the host has been dead."

A sender has been paused for just over the host timeout, and wakes 14 s into the adding of a batch that
names an open file. The file stays open until the verdict, so only a digest from its call lets it be sent. It is then reused.
Expected: the call waits, and the coflow completes with the bytes of the call. With --control the pause begins just before the call.
With --race the file is reused straight after the answer, so the coflow may also fail.
"""

import os
import sys
import threading
import time

from addressed import Site
from pool import limits
from rig import UNBOUND, finish
from rigs.absence import persist

RACES = "--race" in sys.argv

with Site(6) as c:
    c.found(limits(host_timeout_ms=20_000))
    c.settled()
    url = c.submit(0, {"open": True, "await_senders": True})[0]
    c.pause(5)
    if "--control" not in sys.argv:
        flow = {"from": 5, "to": 1, "path": "tagflow:filler"}
        assert (
            c.outcome(0, c.submit(0, {"flows": [flow]}, UNBOUND)[0], 30) == "host_lost"
        )
    named, later = os.urandom(50_000), os.urandom(50_000)
    flow = {"from": 5, "to": 1, "path": c.file("spill", named)}
    with open(flow["path"], "r+b") as spill:
        threading.Timer(14, c.wake, [5]).start()
        began = time.time()
        status, body = persist(c, 0, url + "/batches/0", {"flows": [flow]})
        took = time.time() - began
        assert status == 200, body
        if RACES:
            spill.write(later)
            spill.close()
        c.call(0, "POST", url + "/seal")
        outcome = c.outcome(0, url, 30)
        if not RACES:
            spill.write(later)
    got = c.check(1, url, named)
finish(
    took > 13
    and ((outcome, got) == ("complete", "ok") or (RACES and got == "source_changed")),
    f"the call took {took:.1f} s, the coflow is {outcome}, and the read gives: {got}",
)
