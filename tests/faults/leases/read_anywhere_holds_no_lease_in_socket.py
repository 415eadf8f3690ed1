#!/usr/bin/env python3
"""A read with `anywhere` stops holding the lease while its answer is still in the client's socket.

Promise (leases.md): "A wait, a read or a hold renews it for as long as it lasts, at any host. A read lasts until the
client has emptied its socket". limits.md: "A reader may stall for as long as it likes."

Steps: a complete coflow with a lease of 2 s has two flows on host 1. Its owner asks host 2 for the first with
`anywhere=true` on the Unix socket, is busy for 8 s, takes the answer, and reads the second. No fault.

Expected: both flows.
Came: the second read gives `released`. The lease lapsed during the first.

With --control the same calls go to host 1.
"""

import os
import socket
import sys
import time

from rig import Cluster, finish

AT = 1 if "--control" in sys.argv else 2

with Cluster(3) as c:
    c.boot()
    data = os.urandom(20_000)
    flow = {"from": 0, "to": 1, "path": c.file("a", data)}
    url = c.submit(0, {"flows": [flow, flow], "lease_ms": 2000})[0]
    assert c.outcome(0, url, 20) == "complete"
    link = socket.socket(socket.AF_UNIX)
    link.connect(c.home(AT) + "/api.sock")
    link.sendall(
        f"GET {url}/flows/0/0?anywhere=true HTTP/1.1\r\nHost: localhost\r\n\r\n".encode()
    )
    time.sleep(8)
    link.settimeout(20)
    answer = b""
    while not answer.endswith(data):
        answer += link.recv(1 << 16)
    body = c.call(AT, "GET", url + "/flows/0/1?anywhere=true")[1]
    got = "its bytes" if body == data else body["code"]
finish(body == data, f"straight after the first read ended, the second flow gave {got}")
