#!/usr/bin/env python3
# Needs a quiet machine
"""Control bytes stay under 1% of a link, also while keepers are down.

A coflow has 40,000 flows from host 0 to host 1. Three of its six keepers die, and host 1 restarts, so that it cannot learn
of the coflow again. Host 0's control bytes are measured a minute later. With `--control` host 1 stays dead.
"""

import os
import sys
import time

from rig import Cluster, finish

GBPS = 0.1

with Cluster(6) as cluster:
    cluster.boot(lambda host, text: text.replace("gbps = 1.0", "gbps = %s" % GBPS))
    flow = {
        "from": 0,
        "to": 1,
        "path": cluster.file("a", os.urandom(100_000)),
        "bytes": 100_000,
    }
    assert cluster.submit(0, {"flows": [flow] * 40_000})[1] < 300
    time.sleep(1)
    for host in 3, 4, 5, 1:
        cluster.kill(host)
    if "--control" not in sys.argv:
        cluster.start(1)
    shares, sent = (
        [],
        lambda: (
            time.monotonic(),
            cluster.call(0, "GET", "/v1/host")[1]["counters"]["control_bytes_sent"],
        ),
    )
    for _ in range(7):
        began, before = sent()
        time.sleep(10)
        ended, after = sent()
        shares.append((after - before) / (ended - began) / (GBPS * 125e6))
    finish(
        max(shares) < 0.01,
        "control's share of the uplink in each 10 s: "
        + ", ".join("%.1f%%" % (100 * share) for share in shares),
    )
