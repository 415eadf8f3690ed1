#!/usr/bin/env python3
"""Bytes never pass a tenant's quota, which counts the "received or reserved bytes of its unreleased coflows".

The receiver's quota is 20 MB. A tenant submits declared coflows of 4 MB one after another, and cancels each a few milliseconds
later, until one is refused. A failed coflow is charged only what was durable when the verdict came. What had been received and
not yet synced is written too, and stays until the release, so the host stores well over the quota. No fault is needed.

With --control each coflow is left to complete."""

import os
import sys
import time

from rig import Cluster, finish

MB = 1_000_000
QUOTA, ROUNDS = 20 * MB, 150
with Cluster(3) as c:
    c.boot(
        lambda host, text: text.replace(
            "[limits]", "[limits]\ntenant_bytes = %d" % QUOTA
        )
    )
    manifest = {
        "flows": [
            {
                "from": 0,
                "to": 1,
                "path": c.file("a", os.urandom(4 * MB)),
                "bytes": 4 * MB,
            }
        ]
    }
    time.sleep(3)
    for _ in range(ROUNDS):
        url, status, _ = c.submit(0, manifest)
        if status != 200:
            break
        if "--control" in sys.argv:
            assert c.outcome(0, url, 20) == "complete"
        time.sleep(0.002)
        c.call(0, "POST", url + "/cancel")
        time.sleep(0.05)
    time.sleep(8)
    stored = c.call(1, "GET", "/v1/host")[1]["stored_bytes"]
    charged = sum(coflow["bytes"] for coflow in c.call(1, "GET", "/v1/coflows")[1])
finish(
    stored < 1.1 * QUOTA,
    "under a quota of %d MB the host stores %d MB, and charges %d MB"
    % (QUOTA // MB, stored // MB, charged // MB),
)
