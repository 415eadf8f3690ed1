#!/usr/bin/env python3
# Needs a quiet machine
"""Stages that do not involve a slow host are not held up.

Host 2's link runs at a tenth of its rate. Its coflow to host 0 has 600 flows. A larger coflow from the healthy host 1 to
host 0 should get the nine tenths of host 0's link that are left. With `--control` the slow host has the same bytes in 4 flows.
`--policy NAME` picks another policy. Needs root, for network namespaces.
"""

import sys
import time

from wire import MIB, Net, finish, limit, new_id

GBPS = 0.5
flows = 4 if "--control" in sys.argv else 600
policy = (
    sys.argv[sys.argv.index("--policy") + 1] if "--policy" in sys.argv else "fifo-tiers"
)

with Net() as net:
    net.switched(3, 9000)
    net.boot(GBPS, 9000, lambda host, text: text.replace("fifo-tiers", policy))
    limit(net.hosts[2], net.hosts[2].device, GBPS / 10, 1 << 20, 32 << 10)
    path = net.file("a", 16)

    def submit(sender, count, size):
        extents = [
            {"path": path, "offset": 0, "length": min(16 * MIB, size - at)}
            for at in range(0, size, 16 * MIB)
        ]
        manifest = {"flows": [{"from": sender, "to": 0, "extents": extents}] * count}
        assert net.call(sender, "PUT", "/v1/coflows/" + new_id(), manifest)[0] < 300

    def sent():
        return time.monotonic(), [
            net.metrics(host)["flow_sent_bytes_total"] for host in (1, 2)
        ]

    submit(2, flows, 80 * MIB // flows)
    time.sleep(0.3)
    submit(1, 1, 4000 * MIB)
    time.sleep(2)
    began, before = sent()
    time.sleep(5)
    ended, after = sent()
    healthy, slow = [
        (b - a) / (ended - began) / (GBPS * 125e6) for a, b in zip(before, after)
    ]
    finish(
        healthy > 0.3,
        "beside a slow host with %d flows, which uses %.0f%% of the downlink, the healthy stage has %.1f%%"
        % (flows, 100 * slow, 100 * healthy),
    )
