#!/usr/bin/env python3
# Mechanism: the store's files
"""After the last release no host holds a coflow, a byte or a reservation.
Host 0 dies during a submission that has no quorum yet, but whose flow host 1 has saved. Host 1 restarts with a damaged journal (not with --control).
The client repeats its submission, which completes, and releases it. The host timeout is 3 s.
With --sender-too the draft's sender restarts as well, before the release."""

import glob
import os
import sys
import time

import rig

with rig.Cluster(6) as c:
    c.boot(
        lambda host, text: text.replace(
            "host_timeout_ms = 60000", "host_timeout_ms = 3000"
        )
    )
    time.sleep(3)
    manifest = {
        "flows": [{"from": 2, "to": 1, "path": c.file("a", os.urandom(rig.MIB))}]
    }
    for host in (3, 4, 5):
        c.kill(host)
    url, status, _ = c.submit(0, manifest, timeout=0.8)
    assert status == 0
    c.kill(0)
    time.sleep(0.3)
    c.kill(1)
    if "--control" not in sys.argv:
        for path in glob.glob(c.home(1) + "/**/segment-journal-*", recursive=True):
            with open(path, "r+b") as journal:
                journal.seek(4096)
                journal.write(b"\xff" * 8192)
    for host in (0, 1, 3, 4, 5):
        c.start(host)
    assert c.call(2, "PUT", url, manifest)[0] == 200
    assert c.outcome(2, url, 20) == "complete"
    if "--sender-too" in sys.argv:
        time.sleep(5)
        c.kill(2)
        c.start(2)
    assert c.call(2, "DELETE", url)[0] == 200
    time.sleep(20)
    items = c.call(1, "GET", "/v1/coflows")[1]
    stored = c.call(1, "GET", "/v1/host")[1]["stored_bytes"]
rig.finish(
    not items and stored < rig.MIB,
    "20 s after the release host 1 stores %d bytes, and lists %s" % (stored, items),
)
