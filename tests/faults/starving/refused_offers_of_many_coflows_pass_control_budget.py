#!/usr/bin/env python3
# Needs a quiet machine
"""Control bytes stay under 1% of a link, also while keepers are down.

As refused_offers_pass_control_budget, but with 1,000 coflows of 4 flows. Three of six hosts die, and the receiver restarts,
so that it cannot learn of the coflows again. With `--control` the same flows are one coflow.
With `--dead` the receiver stays dead.
"""

import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from rig import MIB, Cluster, finish

GBPS = 0.1
coflows, flows = (1, 4000) if "--control" in sys.argv else (1000, 4)

with Cluster(6) as cluster:
    cluster.boot(lambda host, text: text.replace("gbps = 1.0", "gbps = %s" % GBPS))
    flow = {
        "from": 0,
        "to": 1,
        "path": cluster.file("a", os.urandom(MIB // 2)),
        "bytes": MIB // 2,
    }
    with ThreadPoolExecutor(32) as pool:
        assert (
            max(
                pool.map(
                    lambda _: cluster.submit(0, {"flows": [flow] * flows})[1],
                    range(coflows),
                )
            )
            < 300
        )
    time.sleep(1)
    for host in 3, 4, 5, 1:
        cluster.kill(host)
    if "--dead" not in sys.argv:
        cluster.start(1)
    shares = []
    sent = lambda: (
        time.monotonic(),
        cluster.call(0, "GET", "/v1/host")[1]["counters"]["control_bytes_sent"],
    )
    for _ in range(4):
        began, before = sent()
        time.sleep(10)
        ended, after = sent()
        shares.append((after - before) / (ended - began) / (GBPS * 125e6))
    finish(
        max(shares[1:]) < 0.01,
        "control's share of the uplink in each 10 s: "
        + ", ".join("%.1f%%" % (100 * share) for share in shares),
    )
