#!/usr/bin/env python3
"""Among over 24 hosts, a hold at a host with no part in the coflow holds nothing, and the lease deletes the flows under it.

Promise (leases.md): "A wait, a read or a hold renews it for as long as it lasts, at any host", and "A lease can run
long, but never short". Over 24 hosts may only delay a lapse, by the host timeout.

Steps: 25 hosts. A coflow from host 0 to host 1 with a lease of 2 s completes, and its source is deleted. Its owner
takes both kinds of hold at host 24, where `PUT .../holds/1` answers `held: true`. No fault.

Expected: the flow can be read for as long as the holds last.
Came: the coflow is released after the lease and the host timeout, while both holds last.

With --control the cluster has 24 hosts.
"""

import os
import socket
import sys
import time

from rig import Cluster, finish

HOSTS = 24 if "--control" in sys.argv else 25

with Cluster(HOSTS) as c:
    c.boot(
        lambda _, text: text.replace(
            "host_timeout_ms = 60000", "host_timeout_ms = 8000"
        )
    )
    data = os.urandom(100_000)
    path = c.file("a", data)
    manifest = {"flows": [{"from": 0, "to": 1, "path": path}], "lease_ms": 2000}
    url = "/v1/coflows/" + c.call(0, "POST", "/v1/ids")[1]["id"]
    status = c.call(0, "PUT", url + "?wait_ms=30000", manifest)[1]
    assert status.get("state") == "complete", status
    held = c.call(HOSTS - 1, "PUT", f"{url}/holds/1?pid={os.getpid()}")[1]
    assert held == {"held": True}, held
    link = socket.socket(socket.AF_UNIX)
    link.connect(c.home(HOSTS - 1) + "/api.sock")
    link.sendall(f"GET {url}/hold HTTP/1.1\r\nHost: localhost\r\n\r\n".encode())
    assert c.check(1, url, data) == "ok"
    os.unlink(path)
    time.sleep(25)
    got = c.check(1, url, data)
finish(
    got == "ok", f"among {HOSTS} hosts, with two holds still taken, the read gave {got}"
)
