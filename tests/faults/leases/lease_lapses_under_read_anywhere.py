#!/usr/bin/env python3
"""A read with `anywhere` stops holding the lease while its bytes are still in the client's socket.

Promise (leases.md): "A wait, a read or a hold renews it for as long as it lasts, at any host. A read lasts until the
client has emptied its socket", and "A lease can run long, but never short".

Steps, with no fault: a complete coflow has two flows on host 1, and a lease of 3 s. A client reads the first at host 3
with `anywhere`, over the Unix socket, and takes 10 s over its 50 kB. It then asks for the second.

Expected: the second flow is served. Came: `released`, and the flows are gone.
With --control the slow read is at the receiver.
"""

import os
import socket
import sys
import time

from rig import Cluster, finish

at = 1 if "--control" in sys.argv else 3
with Cluster(4) as c:
    c.boot()
    data = os.urandom(50_000)
    flows = [{"from": 0, "to": 1, "path": c.file(name, data)} for name in "ab"]
    url = c.submit(0, {"flows": flows, "lease_ms": 3000})[0]
    assert c.outcome(0, url, 5) == "complete"
    with socket.socket(socket.AF_UNIX) as link:
        link.connect(c.home(at) + "/api.sock")
        link.sendall(
            f"GET {url}/flows/0/0?anywhere=true HTTP/1.1\r\nHost: x\r\n\r\n".encode()
        )
        got = b""
        while not got.endswith(data):
            time.sleep(0.2)
            got += (piece := link.recv(1000))
            assert piece and got.startswith(b"HTTP/1.1 200"), got[:300]
        body = c.call(1, "GET", url + "/flows/0/1")[1]
    second = "ok" if body == data else body["code"]
    finish(
        second == "ok",
        f"straight after a slow read at host {at}, the next read gave {second}",
    )
