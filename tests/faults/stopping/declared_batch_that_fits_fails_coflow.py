#!/usr/bin/env python3
"""Declared bytes are reserved once, and only a coflow that alone exceeds the quota can never fit. No fault is needed.

The receiver's quota is 100 MB, and it holds nothing. An open coflow gets an empty batch, and then one that declares 60 MB.
If the sender's offer reaches the receiver before the steward's order does, the flow is given room, and the order adds its
declared bytes on top. The batch is refused as needing 120 MB, which fails the coflow. It is a race, so there are many rounds.

With --control the first batch has one byte."""

import os
import sys
import time

from rig import Cluster, finish

MB, ROUNDS = 1_000_000, 60
first = 1 if "--control" in sys.argv else 0
with Cluster(3) as c:
    c.boot(
        lambda host, text: text.replace(
            "[limits]", "[limits]\ntenant_bytes = %d" % (100 * MB)
        )
    )
    batches = [
        {
            "flows": [
                {
                    "from": 0,
                    "to": 1,
                    "path": c.file(str(size), os.urandom(size)),
                    "bytes": size,
                }
            ]
        }
        for size in (first, 60 * MB)
    ]
    time.sleep(3)
    refusals = []
    for _ in range(ROUNDS):
        url, _, _ = c.submit(0, {"open": True})
        assert c.call(0, "PUT", url + "/batches/0", batches[0])[0] == 200
        status, body = c.call(0, "PUT", url + "/batches/1", batches[1])
        if status != 200:
            refusals.append(body["message"])
        c.call(0, "DELETE", url)
        while c.call(1, "GET", "/v1/coflows")[1]:
            time.sleep(0.01)
finish(
    not refusals,
    "%d of %d coflows of 60 MB failed under an empty quota of 100 MB %s"
    % (len(refusals), ROUNDS, refusals[:1]),
)
