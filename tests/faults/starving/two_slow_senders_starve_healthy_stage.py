#!/usr/bin/env python3
# Needs a quiet machine
"""Stages that do not involve a slow host are not held up, and a few slow hosts are normal.

The links of hosts 2 and 3 run at a tenth of their rate, and each sends one flow to host 0. A larger coflow from the healthy
host 1 to host 0 should get the eight tenths of host 0's link that are left. With `--control` only host 2 is slow and sends.
Needs root, for network namespaces.
"""

import sys
import time

from wire import MIB, Net, finish, limit, new_id

GBPS = 0.5
slow = [2] if "--control" in sys.argv else [2, 3]

with Net() as net:
    net.switched(4, 9000)
    net.boot(GBPS, 9000)
    for host in slow:
        limit(net.hosts[host], net.hosts[host].device, GBPS / 10, 1 << 20, 32 << 10)
    path = net.file("a", 16)

    def submit(senders, size):
        extents = [{"path": path, "offset": 0, "length": 16 * MIB}] * (
            size // (16 * MIB)
        )
        manifest = {
            "flows": [
                {"from": sender, "to": 0, "extents": extents} for sender in senders
            ]
        }
        assert net.call(0, "PUT", "/v1/coflows/" + new_id(), manifest)[0] < 300

    def sent():
        return time.monotonic(), [
            sum(net.metrics(host)["flow_sent_bytes_total"] for host in hosts)
            for hosts in ([1], slow)
        ]

    submit(slow, 80 * MIB)
    time.sleep(0.3)
    submit([1], 4000 * MIB)
    time.sleep(2)
    began, before = sent()
    time.sleep(5)
    ended, after = sent()
    healthy, used = [
        (b - a) / (ended - began) / (GBPS * 125e6) for a, b in zip(before, after)
    ]
    finish(
        healthy > 0.3,
        "beside %d slow senders, which use %.0f%% of the downlink, the healthy stage has %.1f%%"
        % (len(slow), 100 * used, 100 * healthy),
    )
