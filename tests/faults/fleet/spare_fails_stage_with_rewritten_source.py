#!/usr/bin/env python3
"""A submission gives 200, its flow is saved, and its file is rewritten, as api.md allows. The receiver then pauses for
a moment. Without spares (--control) the stage completes, and so it does with spares if the file is deleted instead."""

# Expected to fail

import os
import sys
import time

from addressed import Site
from pool import until
from rig import finish

with Site(5) as c:
    c.found()
    assert c.settled()
    data = os.urandom(200_000)
    path, late = c.file("a", data), c.root + "/b"
    flows = [
        {"from": 1, "to": 2, "path": path},
        {"from": 0, "to": 2, "path": late, "late": True},
    ]
    spares = {} if "--control" in sys.argv else {"spares": [3, 4]}
    url, status, _ = c.submit(0, {"flows": flows} | spares)
    assert status == 200
    assert until(lambda: c.call(0, "GET", url)[1]["flows_saved"] == 1, 10)
    time.sleep(0.5)
    c.file("a", os.urandom(200_000))
    c.pause(2)
    until(lambda: c.call(0, "GET", url)[1]["state"] == "failed", 10)
    c.wake(2)
    time.sleep(0.5)
    os.rename(c.file("t", b"late"), late)
    outcome, read = c.outcome(0, url, 20), c.check(2, url, data)
finish(
    (outcome, read) == ("complete", "ok"),
    f"the stage is {outcome}, and the read {read}",
)
