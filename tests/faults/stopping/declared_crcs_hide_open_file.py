#!/usr/bin/env python3
"""By docs/sources.md, a call waits for a sender that is getting through many sources, and then for the digest of an open file.

A call names 150 closed files with their CRCs, each of which takes 30 ms to open (fanotify), and then a finished file that stays open. The
coflow must complete. With --plain no CRC is declared, and with --control nothing is delayed.
It needs root."""

import sys
import time

from rig import Cluster, delay_openings, finish

CRC = {} if "--plain" in sys.argv else {"crc32c": 0xE3069283}
with Cluster(3) as c:
    c.boot()
    time.sleep(1.5)
    closed = [c.file("closed-%d" % n, b"123456789") for n in range(150)]
    spill = open(c.file("spill", b"finished"), "r+b")
    if "--control" not in sys.argv:
        delay_openings(closed, 0.03)
    flows = [{"from": 0, "to": 1, "path": path, **CRC} for path in closed]
    flows.append({"from": 0, "to": 1, "path": spill.name})
    url, status, body = c.submit(2, {"flows": flows})
    assert status == 200, body
    end = c.outcome(2, url, 90)
finish(end == "complete", "the coflow is " + end)
