#!/usr/bin/env python3
# Needs a quiet machine
""" "Flows within a rack and turns pass freely" (docs/protocol.md, A rack's links to the core).

No fault at all. Two racks of four hosts have a 4:1 link to the core. Thirty coflows of 64 flows cross it, so they fill a
quarter of host 0's downlink. A larger coflow from its rack-mate host 1 should get the other three quarters.
With `--control` the same bytes cross in 3 coflows.
"""

import os
import subprocess
import sys
import time

from rig import BINARY, MIB, Cluster, finish

GBPS = 0.2
coflows = 3 if "--control" in sys.argv else 30
NAME = "rack%s" % os.urandom(4).hex()


def command(verb, *more):
    return subprocess.run(
        [BINARY, "cluster", verb, "--name", NAME, *map(str, more)],
        check=True,
        capture_output=True,
        text=True,
    ).stdout


with Cluster(8) as cluster:
    command(
        "start",
        "--hosts",
        8,
        "--link-gbps",
        GBPS,
        "--rack-hosts",
        4,
        "--oversubscription",
        4,
        "--root",
        cluster.root,
    )
    try:
        homes = [os.path.dirname(command("socket", host).strip()) for host in range(8)]
        cluster.home = homes.__getitem__
        path = cluster.file("a", os.urandom(16 * MIB))

        def flow(sender, receiver, size):
            extents = [
                {"path": path, "offset": 0, "length": min(16 * MIB, size - at)}
                for at in range(0, size, 16 * MIB)
            ]
            return {"from": sender, "to": receiver, "extents": extents}

        def moved():
            counters = [
                cluster.call(host, "GET", "/v1/host")[1]["counters"] for host in (0, 1)
            ]
            return time.monotonic(), [
                counters[1]["bytes_sent"],
                counters[0]["bytes_received"],
            ]

        for _ in range(coflows):
            flows = [
                flow(a, b, 500 * MIB // coflows // 64)
                for a in range(4, 8)
                for b in range(4)
            ] * 4
            assert cluster.submit(0, {"flows": flows})[1] < 300
        time.sleep(1)
        assert cluster.submit(0, {"flows": [flow(1, 0, 2000 * MIB)]})[1] < 300
        time.sleep(1)
        began, before = moved()
        time.sleep(5)
        ended, after = moved()
    finally:
        command("stop")
    within, used = [
        (b - a) / (ended - began) / (GBPS * 125e6) for a, b in zip(before, after)
    ]
    finish(
        within > 0.3,
        "behind %d coflows that wait for the core, the stage within the rack has %.1f%% of a downlink that is %.0f%% used"
        % (coflows, 100 * within, 100 * used),
    )
