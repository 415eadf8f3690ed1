#!/usr/bin/env python3
"""No lease lapses under a call of the owner's that a daemon has yet to parse. No fault.

Two open coflows with a saved flow each have leases of 3 s. The owner adds a long batch to each, at the steward's host and at another, and the daemons
cannot parse them for 8 s. Both must be added. With --control there is no delay."""

import http.client
import json
import socket
import sys
import time

from rig import Cluster, finish

with Cluster(3) as c:
    c.boot()
    flows = {"flows": [{"from": 1, "to": 2, "path": c.file("a", b"saved")}]}
    batch = json.dumps(flows).encode().ljust(100_000)
    adds = []
    for host in (0, 1):
        url = c.submit(0, {"open": True, "lease_ms": 3000})[0]
        assert c.call(0, "PUT", url + "/batches/0", flows)[0] == 200
        link = http.client.HTTPConnection("localhost")
        link.sock = socket.socket(socket.AF_UNIX)
        link.sock.connect(c.home(host) + "/api.sock")
        link.request(
            "PUT", url + "/batches/1", batch[:-1], {"Content-Length": len(batch)}
        )
        adds.append((url, link))
    time.sleep(0 if "--control" in sys.argv else 8)
    ends = []
    for url, link in adds:
        link.send(batch[-1:])
        body = json.load(link.getresponse())
        ends.append(
            (body.get("code") or body["state"], c.call(2, "GET", url + "/flows/0/0")[1])
        )
finish(ends == [("open", b"saved")] * 2, f"the adds and the saved flows give {ends}")
