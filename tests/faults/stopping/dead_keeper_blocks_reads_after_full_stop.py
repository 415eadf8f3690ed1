#!/usr/bin/env python3
# Expected to fail
"""A few dead hosts are normal, and calls go on with two of six down.

A coflow between hosts 1 and 2 is complete. All six hosts stop, and all but host 5 start again with their disks. The
intact flow cannot be read, and the verdict cannot be had, for as long as host 5 stays down.

With --control host 5 dies after the others have started and caught up."""

import os
import sys
import time

from rig import Cluster, finish

with Cluster(6) as c:
    c.boot(
        lambda host, text: text.replace(
            "call_timeout_ms = 20000", "call_timeout_ms = 10000"
        )
    )
    data = os.urandom(100_000)
    url, _, _ = c.submit(
        0, {"flows": [{"from": 1, "to": 2, "path": c.file("a", data)}]}
    )
    assert c.outcome(0, url, 10) == "complete"
    for host in range(6):
        c.kill(host)
    for host in range(6 if "--control" in sys.argv else 5):
        c.start(host)
    time.sleep(10)
    if "--control" in sys.argv:
        c.kill(5)
    status, body = c.call(2, "GET", url + "/flows/0/0")
    verdict = c.outcome(2, url, 0)
finish(
    body == data and verdict == "complete",
    "with one host of six down, the read gives %s and the status %s"
    % ("its bytes" if status == 200 else body["code"], verdict),
)
