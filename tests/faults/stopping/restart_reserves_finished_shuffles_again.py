#!/usr/bin/env python3
"""Quotas and reservations hold through a restart, which costs time only.

An open coflow has five skewed shuffles whose senders declare 30 MB each. Host 1 reserves an even share of each, gets 0.5 MB of it, and
gives the rest back. It holds 2.5 MB of its quota of 50 MB, and awaits one late byte, when it restarts. It then reserves the even
shares of all five finished batches again, and fails the coflow with `over_quota`.

With --control it does not restart."""

import os
import struct
import sys
import time

from rig import Cluster, finish

MB = 1_000_000
with Cluster(3) as c:
    c.boot(
        lambda host, text: (
            text.replace("[limits]", "[limits]\ntenant_bytes = %d" % (50 * MB))
            if host == 1
            else text
        )
    )
    sender = {
        "host": 0,
        "path": c.file("data", os.urandom(30 * MB)),
        "bytes": 30 * MB,
        "index": c.file("index", struct.pack(">3Q", 0, MB // 2, 30 * MB)),
    }
    url, _, _ = c.submit(0, {"open": True})
    for number in range(5):
        batch = {
            "shuffles": [{"senders": [sender], "receivers": [{"host": 1}, {"host": 2}]}]
        }
        assert c.call(0, "PUT", "%s/batches/%d" % (url, number), batch)[0] == 200
        assert c.call(1, "GET", "%s/flows/%d/0" % (url, number))[0] == 200
    late = {"from": 0, "to": 1, "path": c.root + "/late", "late": True, "bytes": 1}
    assert c.call(0, "PUT", url + "/batches/5", {"flows": [late]})[0] == 200
    time.sleep(2)
    if "--control" not in sys.argv:
        c.kill(1)
        c.start(1)
    time.sleep(7)
    os.rename(c.file("part", b"x"), c.root + "/late")
    c.call(0, "POST", url + "/seal")
    outcome = c.outcome(0, url, 30)
    cause = c.call(0, "GET", url)[1].get("failure", {}).get("message", "")
finish(
    outcome == "complete",
    "a coflow that needs 2.5 MB of a quota of 50 MB ended as %s %s" % (outcome, cause),
)
