#!/usr/bin/env python3
# Needs a quiet machine
"""A higher priority goes first on every link, and tiny flows hold up no other coflow.

No fault at all. Two clients run stages of 400 flows of 1 kB at priority -3, from host 1 to host 0. A stage of 3,000 such
flows at priority 3 then goes from host 2 to host 0. The budget for control bytes allows it 3,000 flows a second.
With `--control` the low stages have the same bytes in 4 flows. `--level` gives all stages priority 0.
"""

import os
import struct
import sys
import threading
import time

from rig import Cluster, finish

GBPS = sys.argv[sys.argv.index("--gbps") + 1] if "--gbps" in sys.argv else "0.2"
POLICY = (
    sys.argv[sys.argv.index("--policy") + 1] if "--policy" in sys.argv else "fifo-tiers"
)
PRIORITY = 0 if "--level" in sys.argv else 3

with Cluster(3) as cluster:
    cluster.boot(
        lambda host, text: (
            text.replace("gbps = 1.0", "gbps = " + GBPS)
            .replace("fifo-tiers", POLICY)
            .replace("tenant_max_priority = 0", "tenant_max_priority = 3")
        )
    )

    def stage(host, maps, parts, size, priority):
        offsets = struct.pack(">%dQ" % (parts + 1), *range(0, (parts + 1) * size, size))
        sender = {
            "host": host,
            "path": cluster.file("data%d" % host, os.urandom(parts * size)),
            "index": cluster.file("index%d" % host, offsets),
            "bytes": parts * size,
        }
        receivers = [{"host": 0, "bytes": maps * size}] * parts
        return {
            "shuffles": [{"senders": [sender] * maps, "receivers": receivers}],
            "priority": priority,
        }

    low = stage(
        1, *((2, 2, 100_000) if "--control" in sys.argv else (20, 20, 1000)), -PRIORITY
    )
    urgent = stage(2, int(150 * float(GBPS)), 100, 1000, PRIORITY)
    over, done = threading.Event(), []

    def client():
        while not over.is_set():
            url = cluster.submit(1, low)[0]
            done.append(cluster.outcome(1, url, 20))
            cluster.call(1, "DELETE", url)

    threads = [threading.Thread(target=client, daemon=True) for _ in range(2)]
    for thread in threads:
        thread.start()
    time.sleep(2)
    began, before = time.monotonic(), len(done)
    state = cluster.outcome(2, cluster.submit(2, urgent)[0], 30)
    took, passed = time.monotonic() - began, len(done) - before
    over.set()
    for thread in threads:
        thread.join()
    finish(
        state == "complete" and took < 4,
        "the stage of priority %d is %s after %.1f s, and %d later ones of priority %d completed meanwhile"
        % (PRIORITY, state, took, passed, -PRIORITY),
    )
