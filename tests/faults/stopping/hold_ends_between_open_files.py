#!/usr/bin/env python3
"""By docs/sources.md, a call waits for a sender that has reached one of its files "until 3 s pass in which it gets through none".

A call names two finished files that stay open. The first opening of the second takes 2 s (fanotify). The coflow must complete. With --control that opening is not delayed. It needs root."""

import sys
import time

from rig import Cluster, delay_openings, finish

with Cluster(3) as c:
    c.boot()
    time.sleep(1.5)
    files = [open(c.file(name, b"finished"), "r+b") for name in "ab"]
    if "--control" not in sys.argv:
        delay_openings([files[1].name], 2)
    flows = [{"from": 0, "to": 1, "path": file.name} for file in files]
    url, status, body = c.submit(2, {"flows": flows})
    assert status == 200, body
    end = c.outcome(2, url, 90)
finish(end == "complete", "the coflow is " + end)
