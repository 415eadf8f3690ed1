#!/usr/bin/env python3
"""A wait that ends with a failure (or with --trouble, with a trouble) leaves as little as half the lease.

With --control the owner makes one plain status call after the wait."""

import os
import sys
import threading
import time

import rig

control, trouble = "--control" in sys.argv, "--trouble" in sys.argv
LEASE = 12
with rig.Cluster(6) as c:
    c.boot()
    data = os.urandom(100_000)
    url, status, body = c.submit(
        0,
        {
            "lease_ms": LEASE * 1000,
            "flows": [
                {"from": 1, "to": 2, "path": c.file("a", data)},
                {
                    "from": 3,
                    "to": 2,
                    "path": c.root + "/late",
                    "late": True,
                    "bytes": 1000,
                },
            ],
        },
    )
    assert status == 200, body
    while c.call(0, "GET", url)[1]["flows_saved"] < 1:
        time.sleep(0.05)
    # The late source comes too short, which fails the coflow. Or its host dies.
    event = (
        (lambda: c.kill(3))
        if trouble
        else (lambda: os.rename(c.file("new", b"short"), c.root + "/late"))
    )
    threading.Timer(3.5 if trouble else 5, event).start()
    status, body = c.call(0, "GET", url + "?wait_ms=30000" + "&until=trouble" * trouble)
    assert (
        status == 200
        and not body["released"]
        and (body.get("troubles") if trouble else body["state"] == "failed")
    ), body
    if control:
        c.call(0, "GET", url)
    time.sleep(LEASE * 0.75)
    status, got = c.call(2, "GET", url + "/flows/0/0")
    rig.finish(
        status == 200 and got == data,
        "%.0f s after the owner's last answer, under a lease of %d s, a saved flow gives %s"
        % (LEASE * 0.75, LEASE, "its bytes" if status == 200 else got),
    )
