#!/usr/bin/env python3
""" "a wait or a read renews [the lease] for as long as it lasts". No fault. A reader takes a flow of 2 MiB at a steady 300 kB/s,
under a lease of 2 s. The renewal ends when the last bytes go into the buffers, seconds before the reader has them, so the coflow
is released in mid-read and its next flow is gone. With --control the reader takes the flow at full speed."""

import sys
import time

from rig import MIB, Cluster, finish

DATA = b"d" * (2 * MIB)
with Cluster(3) as c:
    c.boot()
    flow = {"from": 0, "to": 1, "path": c.file("a", DATA)}
    url, status, body = c.submit(0, {"flows": [flow, flow], "lease_ms": 2000})
    assert c.outcome(0, url, 20) == "complete"
    answer, got = c.request(1, "GET", url + "/flows/0/0"), 0
    while chunk := answer.read(32_768):
        got += len(chunk)
        time.sleep(0 if "--control" in sys.argv else 0.1)
    status, body = c.call(1, "GET", url + "/flows/0/1")
finish(
    body == DATA,
    "straight after a read of %d bytes, the next flow gives %s"
    % (got, "its bytes" if status == 200 else body["code"]),
)
