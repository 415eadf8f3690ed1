#!/usr/bin/env python3
# Mechanism: fault switches
"""A wrong clock "does no harm once put right", and calls go on with one host of six down.

Host 0's clock is three hours fast while 5,000 coflows are released under IDs that a client there dates by it. One host restarts. The clock is put right, and
all hosts are restarted in turn, as for an upgrade. Then host 5 dies. New coflows under a client's IDs must complete. With --control the clock is right."""

import collections
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from rig import BINARY, Cluster, finish, new_id

with Cluster(6) as c, ThreadPoolExecutor(30) as pool:
    switched = c.file(
        "../switched",
        ('#!/bin/sh\nexec "%s" "$@" --fault-switches\n' % BINARY).encode(),
    )
    os.chmod(switched, 0o755)
    c.boot(
        lambda host, text: text.replace(
            "call_timeout_ms = 20000", "call_timeout_ms = 5000"
        ).replace("retention_ms = 3600000", "retention_ms = 10000"),
        executable=switched,
    )

    def clock(ms):
        os.makedirs(c.home(0) + "/data/faults", exist_ok=True)
        with open(c.home(0) + "/data/faults/clock-offset", "w") as out:
            out.write(str(ms))
        time.sleep(2)

    def restart(host):
        c.kill(host)
        c.start(host, executable=switched)
        time.sleep(1.5)
        while any(
            c.call(peer, "GET", "/v1/host")[1]["handovers_left"] for peer in range(6)
        ):
            time.sleep(0.2)

    ahead_s = 0 if "--control" in sys.argv else 3 * 3600
    clock(ahead_s * 1000)
    list(
        pool.map(
            lambda _: c.call(0, "DELETE", "/v1/coflows/" + new_id(ahead_s)), range(5000)
        )
    )
    time.sleep(23)
    restart(1)
    clock(0)
    for host in 2, 3, 4, 5, 0, 1:
        restart(host)
    c.kill(5)
    time.sleep(3)
    manifest = {"flows": [{"from": 0, "to": 1, "path": c.file("a", b"new")}]}

    def run(_):
        url, status, body = c.submit(0, manifest)
        return c.outcome(0, url, 5) if status == 200 else body["code"]

    states = collections.Counter(pool.map(run, range(20)))
finish(
    set(states) == {"complete"},
    "with right clocks and one host of six down, 20 new coflows give %s" % dict(states),
)
