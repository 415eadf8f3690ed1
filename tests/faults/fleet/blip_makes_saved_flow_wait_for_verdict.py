#!/usr/bin/env python3
"""A stage with spares has a saved flow that has been read, and a late source. Its receiver pauses until it is left. A plain
read of the saved flow there must still end. With --control the stage has no spares."""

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
    flows = [
        {"from": 1, "to": 2, "path": c.file("a", data)},
        {"from": 0, "to": 2, "path": c.root + "/b", "late": True},
    ]
    spares = {} if "--control" in sys.argv else {"spares": [3, 4]}
    url = c.submit(0, {"flows": flows} | spares)[0]
    assert c.check(2, url, data) == "ok"
    time.sleep(0.5)
    c.pause(2)
    until(lambda: c.call(0, "GET", url)[1].get("moved"), 3)
    c.wake(2)
    time.sleep(1)
    body = c.call(2, "GET", url + "/flows/0/0", timeout=20)[1]
finish(body == data, f"the second read gave {body == data or body}")
