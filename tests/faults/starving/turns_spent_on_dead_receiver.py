#!/usr/bin/env python3
# Needs a quiet machine
"""Every admitted coflow moves within the bounded wait, which is about 0.7 s here, whatever its priority.

A coflow of a higher priority fills host 0's uplink, and ten others wait behind it. One of those has a flow to the live host 2,
and 2,000 larger ones to host 3, which is dead. The script watches its bytes arrive at host 2. With `--control` host 3 is
alive, and its bytes count too.
"""

import os
import sys
import time

from rig import MIB, Cluster, finish

live = (2, 3) if "--control" in sys.argv else (2,)

with Cluster(6) as cluster:
    cluster.boot(
        lambda host, text: text.replace(
            "tenant_max_priority = 0", "tenant_max_priority = 1"
        ).replace("gbps = 1.0", "gbps = 0.2")
    )
    path = cluster.file("a", os.urandom(16 * MIB))
    flow = lambda to, size, times=1: {
        "from": 0,
        "to": to,
        "extents": [{"path": path, "offset": 0, "length": size}] * times,
    }
    assert cluster.submit(0, {"flows": [flow(1, 16 * MIB, 60)], "priority": 1})[1] < 300
    if 3 not in live:
        cluster.kill(3)
    time.sleep(1)
    for _ in range(9):
        assert cluster.submit(0, {"flows": [flow(4, 16 * MIB)]})[1] < 300
    assert (
        cluster.submit(
            0, {"flows": [flow(2, 1_000_000)] + [flow(3, 2_000_000)] * 2000}
        )[1]
        < 300
    )
    received = lambda: sum(
        cluster.call(host, "GET", "/v1/host")[1]["counters"]["bytes_received"]
        for host in live
    )
    began = moved_at = time.monotonic()
    before, longest = received(), 0
    while time.monotonic() < began + 25:
        count, now = received(), time.monotonic()
        if count > before:
            before, moved_at = count, now
        longest = max(longest, now - moved_at)
        time.sleep(0.03)
    finish(
        longest < 3,
        "the coflow's longest wait in 25 s was %.1f s, and it moved %d bytes"
        % (longest, before),
    )
