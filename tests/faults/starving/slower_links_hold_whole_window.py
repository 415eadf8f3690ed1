#!/usr/bin/env python3
# Needs a quiet machine
""" "Hosts may differ" in `link.gbps` (docs/configuration.md): slower hosts hold up no other stage.

No fault at all. Hosts 2 to 9 are configured with a 25th of the others' rate, and each sends 4 flows to host 0. Together
they can fill a third of its link. A larger coflow from host 1 to host 0 should get the rest. With `--control` only two of
them send.
"""

import os
import sys
import time

from rig import MIB, Cluster, finish

GBPS = 0.5
slower = range(2, 4 if "--control" in sys.argv else 10)

with Cluster(10) as cluster:
    cluster.boot(
        lambda host, text: text.replace(
            "gbps = 1.0", "gbps = %s" % (GBPS / 25 if host >= 2 else GBPS)
        )
    )
    path = cluster.file("a", os.urandom(8 * MIB))

    def submit(senders, count, size):
        extents = [{"path": path, "offset": 0, "length": 8 * MIB}] * (size // (8 * MIB))
        assert (
            cluster.submit(
                0,
                {
                    "flows": [
                        {"from": sender, "to": 0, "extents": extents}
                        for sender in senders
                    ]
                    * count
                },
            )[1]
            < 300
        )

    def sent():
        count = lambda host: cluster.call(host, "GET", "/v1/host")[1]["counters"][
            "bytes_sent"
        ]
        return time.monotonic(), [count(1), sum(map(count, slower))]

    submit(slower, 4, 8 * MIB)
    time.sleep(0.3)
    submit([1], 1, 8000 * MIB)
    time.sleep(2)
    began, before = sent()
    time.sleep(5)
    ended, after = sent()
    healthy, used = [
        (b - a) / (ended - began) / (GBPS * 125e6) for a, b in zip(before, after)
    ]
    finish(
        healthy > 0.3,
        "beside %d slower hosts, which use %.0f%% of the downlink, the other stage has %.1f%%"
        % (len(slower), 100 * used, 100 * healthy),
    )
