#!/usr/bin/env python3
"""A lease "can run long but never short: it starts afresh after ... a lack of quorum".

A complete coflow has a lease of 4 s, and its owner reads it on host 2 several times a second. Four of six hosts, host 2
among them, are paused for 8 s, and the steward is not. It probes an idle keeper only every 5 s, so it believes that it has a
quorum when the lease runs out. The release is chosen when the others wake, and the saved bytes are deleted.

With --control the steward is paused too."""

import os
import signal
import sys
import time

from rig import Cluster, finish

paused = [2, 3, 4, 5] + [0] * ("--control" in sys.argv)
with Cluster(6) as c:
    c.boot()
    data = os.urandom(100_000)
    url, _, _ = c.submit(
        0,
        {"flows": [{"from": 1, "to": 2, "path": c.file("a", data)}], "lease_ms": 4000},
    )
    assert c.outcome(0, url, 10) == "complete"

    def read_for(seconds):
        end = time.time() + seconds
        while (
            body := c.call(2, "GET", url + "/flows/0/0")[1]
        ) == data and time.time() < end:
            time.sleep(0.1)
        return body

    assert read_for(5) == data
    for sign, seconds in (signal.SIGSTOP, 8), (signal.SIGCONT, 0):
        for host in paused:
            c.daemons[host].send_signal(sign)
        time.sleep(seconds)
    body = read_for(3)
finish(
    body == data,
    "after 8 s with no quorum under a lease of 4 s, a read gives "
    + ("its bytes" if body == data else body["code"]),
)
