#!/usr/bin/env python3
"""docs/leases.md: a read renews the lease "for as long as it lasts, at any host".

A client has yet to take a flow from its socket when a drain moves the coflow's second copy off that host. Five leases later it takes the flow, and reads the next.
"""

import os
import socket
import time

from addressed import Site
from rig import finish

with Site(4) as c:
    c.found()
    assert c.settled()
    data = os.urandom(20_000)
    flow = {"from": 0, "to": 1, "path": c.file("a", data)}
    url = c.submit(0, {"flows": [flow, flow], "lease_ms": 3000, "copies": 2})[0]
    assert c.outcome(0, url, 20) == "complete"
    stored = lambda host: sum(
        it["bytes"] for it in c.call(host, "GET", "/v1/coflows")[1]
    )
    holder = next(filter(stored, (0, 2, 3)))
    with socket.socket(socket.AF_UNIX) as link:
        link.connect(c.home(holder) + "/api.sock")
        link.sendall(f"GET {url}/flows/0/0 HTTP/1.1\r\nHost: x\r\n\r\n".encode())
        assert link.recv(12) == b"HTTP/1.1 200"
        assert c.command(holder, "drain", "--move", "--wait", seconds=60)
        time.sleep(15)
        body = c.call(2, "GET", url + "/flows/0/1?anywhere=true")[1]
    got = "its bytes" if body == data else body["code"]
finish(body == data, f"while the first read lasted, the second gave {got}")
