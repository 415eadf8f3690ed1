#!/usr/bin/env python3
"""A read renews the lease "for as long as it lasts, while its host can reach the keepers". It "can run long, but never short".

No fault. Host 0 admits a coflow with a lease of 3 s, and a slow reader reads its flow on host 1. Meanwhile another client submits a
large manifest at host 1, whose sender is host 0. The read must end whole, and the coflow stay. `--control` submits it at host 2.
`--gbps G`, `--lease MS` and `--flows N` change the case, and with `--wait` the owner waits at host 1 for an undecided coflow instead.
"""

import base64
import http.client
import json
import os
import sys
import threading
import time

from rig import MIB, Cluster, finish

option = lambda name, default: (
    sys.argv[sys.argv.index(name) + 1] if name in sys.argv else default
)
lease, flows = int(option("--lease", 3000)), int(option("--flows", 100_000))
DATA = os.urandom(16 * MIB)

with Cluster(6) as c:
    c.boot(
        lambda h, text: text.replace("gbps = 1.0", "gbps = " + option("--gbps", "0.1"))
    )
    name = lambda: base64.urlsafe_b64encode(os.urandom(120)).decode()
    senders = [
        {"host": 0, "path": c.root + "/" + name(), "late": True} for _ in range(flows)
    ]
    large = json.dumps(
        {"shuffles": [{"senders": senders, "receivers": [{"host": 3}]}]}
    ).encode()
    flow = {"from": 4, "to": 1, "path": c.file("a", DATA)}
    more = [{"from": 4, "to": 5, "path": c.root + "/late", "late": True}] * (
        "--wait" in sys.argv
    )
    url, status, body = c.submit(0, {"flows": [flow, *more], "lease_ms": lease})
    assert status == 200, body
    other = []

    def submit():
        time.sleep(2)
        other.append(c.submit(2 if "--control" in sys.argv else 1, large)[1])

    thread, got = threading.Thread(target=submit), b""
    if "--wait" in sys.argv:
        thread.start()
        got = DATA if c.outcome(1, url, 25) == "running" else b""
    else:
        answer = c.request(1, "GET", url + "/flows/0/0")
        thread.start()
        try:
            while chunk := answer.read(64 << 10):
                got += chunk
                time.sleep(0.08)
        except (OSError, http.client.HTTPException):
            pass
    body = c.call(0, "GET", url)[1]
    thread.join()
finish(
    got == DATA and not body["released"],
    "the client got %d of %d bytes; the coflow is %s, released: %s; the other submission (%d MB) got %s"
    % (len(got), len(DATA), body["state"], body["released"], len(large) >> 20, other),
)
