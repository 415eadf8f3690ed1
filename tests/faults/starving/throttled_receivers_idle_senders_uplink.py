#!/usr/bin/env python3
# Needs a quiet machine
"""Stages that do not involve a slow host are not held up.

Hosts 3 to 5 run for 10 ms in each 100, as under a CPU quota. Host 0 has a stage with 600 flows to each of them, and a larger
one of 10,000 flows to the healthy host 1, which should get what is left of host 0's link. With `--control` only host 3
is throttled and sent to.
"""

import os
import signal
import sys
import threading
import time

from rig import MIB, Cluster, finish

GBPS, FLOWS = 0.5, 600
THROTTLED = (3,) if "--control" in sys.argv else (3, 4, 5)

with Cluster(9) as cluster:
    cluster.boot(lambda host, text: text.replace("gbps = 1.0", "gbps = %s" % GBPS))
    path = cluster.file("a", os.urandom(16 * MIB))
    flow = lambda to, size: {
        "from": 0,
        "to": to,
        "extents": [{"path": path, "offset": 0, "length": size}],
    }
    assert cluster.submit(0, {"flows": [flow(1, 400_000)] * 10_000})[1] < 300
    assert (
        cluster.submit(
            0, {"flows": [flow(host, 60 * MIB // FLOWS) for host in THROTTLED] * FLOWS}
        )[1]
        < 300
    )
    over = threading.Event()

    def throttle():
        while not over.is_set():
            for number, seconds in (signal.SIGSTOP, 0.09), (signal.SIGCONT, 0.01):
                for host in THROTTLED:
                    cluster.daemons[host].send_signal(number)
                time.sleep(seconds)

    def moved():
        counters = [
            cluster.call(host, "GET", "/v1/host")[1]["counters"] for host in (0, 1)
        ]
        return time.monotonic(), [
            counters[1]["bytes_received"],
            counters[0]["bytes_sent"],
        ]

    thread = threading.Thread(target=throttle, daemon=True)
    thread.start()
    time.sleep(1.5)
    began, before = moved()
    time.sleep(5)
    ended, after = moved()
    over.set()
    thread.join()
    healthy, used = [
        (b - a) / (ended - began) / (GBPS * 125e6) for a, b in zip(before, after)
    ]
    finish(
        healthy > 0.3,
        "beside %d throttled receivers, the healthy stage has %.1f%% of an uplink that is %.0f%% used"
        % (len(THROTTLED), 100 * healthy, 100 * used),
    )
