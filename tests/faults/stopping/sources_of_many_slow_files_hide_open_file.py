#!/usr/bin/env python3
"""By docs/sources.md, a call waits for a sender that is getting through many sources, and then for the digest of an open file.

A call names 40 flows of five closed files, each of which takes 30 ms to open (fanotify), and then a finished file that stays open. The
coflow must complete. With --control each of the 200 files is a flow. It needs root."""

import sys
import time

from rig import Cluster, delay_openings, finish

EACH = 1 if "--control" in sys.argv else 5
with Cluster(3) as c:
    c.boot(
        lambda _, text: text.replace(
            "host_timeout_ms = 60000", "host_timeout_ms = 10000"
        )
    )
    time.sleep(1.5)
    closed = [c.file("closed-%d" % n, b"123456789") for n in range(200)]
    spill = open(c.file("spill", b"finished"), "r+b")
    delay_openings(closed, 0.03)
    extents = [{"path": path, "offset": 0, "length": 9} for path in closed]
    flows = [
        {"from": 0, "to": 1, "extents": extents[n : n + EACH]}
        for n in range(0, 200, EACH)
    ]
    flows.append({"from": 0, "to": 1, "path": spill.name})
    url, status, body = c.submit(2, {"flows": flows})
    assert status == 200, body
    end = c.outcome(2, url, 90)
finish(end == "complete", "the coflow is " + end)
