#!/usr/bin/env python3
"""An operator's hold answers `held: true` but holds nothing, unless it is taken on a receiver.

Promise (leases.md): "A wait, a read or a hold renews it for as long as it lasts, at any host", and of holds: "Neither
has any effect unless its caller may read the coflow". An operator may read any coflow (api.md).

Steps: a tenant's coflow from host 0 to host 1 with a lease of 2 s completes. Root, who wants to keep it, takes both
kinds of hold at host 2. No fault.

Expected: the flow can be read for as long as the holds last.
Came: the coflow is released after 2 s, while both holds last.

With --control root takes the same holds on the receiver, where they work.
"""

import os
import socket
import sys
import time

from rig import Cluster, finish, new_id

TOKEN = "the-token-of-the-team"
AT = 1 if "--control" in sys.argv else 2

with Cluster(3) as c:
    c.boot(lambda _, text: text + f'\n[[tenants]]\nname = "team"\ntoken = "{TOKEN}"\n')
    data = os.urandom(100_000)
    path = c.file("a", data)
    manifest = {"flows": [{"from": 0, "to": 1, "path": path}], "lease_ms": 2000}
    url = "/v1/coflows/" + new_id()
    status = c.call(0, "PUT", url + "?wait_ms=30000", manifest, token=TOKEN)[1]
    assert status.get("state") == "complete", status
    held = c.call(AT, "PUT", f"{url}/holds/1?pid={os.getpid()}")[1]
    assert held == {"held": True}, held
    link = socket.socket(socket.AF_UNIX)
    link.connect(c.home(AT) + "/api.sock")
    link.sendall(f"GET {url}/hold HTTP/1.1\r\nHost: localhost\r\n\r\n".encode())
    assert c.check(1, url, data) == "ok"
    os.unlink(path)
    time.sleep(10)
    got = c.check(1, url, data)
finish(
    got == "ok", f"with root's two holds still taken at host {AT}, the read gave {got}"
)
