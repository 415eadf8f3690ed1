#!/usr/bin/env python3
# Needs a quiet machine
"""Control bytes stay under 1% of a link.

No fault at all. As small_flows_pass_control_budget, but each stage has 484 flows of 200 bytes. One client runs them one after
another, from host 1 to host 0, for 12 s. With `--control` each stage has 40,000 such flows.
"""

import os
import struct
import sys
import time

from rig import Cluster, finish

gbps = sys.argv[sys.argv.index("--gbps") + 1] if "--gbps" in sys.argv else "0.2"
side, size = 200 if "--control" in sys.argv else 22, 200

with Cluster(3) as cluster:
    cluster.boot(lambda host, text: text.replace("gbps = 1.0", "gbps = " + gbps))
    index = cluster.file(
        "index", struct.pack(">%dQ" % (side + 1), *range(0, (side + 1) * size, size))
    )
    sender = {
        "host": 1,
        "path": cluster.file("data", os.urandom(side * size)),
        "index": index,
        "bytes": side * size,
    }
    manifest = {
        "shuffles": [
            {
                "senders": [sender] * side,
                "receivers": [{"host": 0, "bytes": side * size}] * side,
            }
        ]
    }
    end, stages = time.monotonic() + 12, 0
    while time.monotonic() < end:
        url = cluster.submit(2, manifest)[0]
        assert cluster.outcome(2, url, 60) == "complete"
        cluster.call(2, "DELETE", url)
        stages += 1
    share = max(
        cluster.call(host, "GET", "/v1/host")[1]["counters"]["control_share_max"]
        for host in range(3)
    )
    finish(
        share < 0.01,
        "over %d stages, control took %.2f%% of a link of %s Gbps in the worst 10 s"
        % (stages, 100 * share, gbps),
    )
