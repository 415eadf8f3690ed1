#!/usr/bin/env python3
# Needs a quiet machine
"""A read with `anywhere` through a megabyte of room must not idle between its waves of flows."""

import os
import time

from rig import MIB, Cluster, finish

FLOWS, SIZE, LEAST_RATE = 200, 50_000, 85


def little_room(host, text):
    return text.replace("[storage]", "[storage]" + f"\nmax_bytes = {MIB}" * (host == 2))


with Cluster(3) as c:
    c.boot(little_room)
    data = os.urandom(SIZE)
    sender = {"host": 0, "path": c.file("data", data)}
    shuffle = {"senders": [sender], "receivers": [{"host": 1}] * FLOWS}
    url = c.submit_until_bound(0, {"shuffles": [shuffle]})[0]
    assert c.outcome(0, url, 60) == "complete"
    began, ask = (
        time.time(),
        {"flows": [{"index": 0, "count": FLOWS}], "anywhere": True},
    )
    body = c.call(2, "POST", url + "/read", ask, timeout=100)[1]
    rate = FLOWS / (time.time() - began)
finish(body.count(data) == FLOWS and rate >= LEAST_RATE, f"{rate:.0f} flows a second")
