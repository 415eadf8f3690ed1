#!/usr/bin/env python3
"""docs/leases.md: a hold answers `held: false` if "the coflow is unknown, released or another's".

Each is tried at the sender, the receiver and a third host, beside a hold that must be taken.
"""

import os

from pool import until
from rig import finish, new_id
from rigs.tenants import Guarded

with Guarded(3) as c:
    c.boot()

    def held(url, key):
        path = f"{url}/holds/1?pid={os.getpid()}"
        return [c.call(host, "PUT", path, key=key)[1]["held"] for host in range(3)]

    flow = {"from": 0, "to": 1, "path": c.file("a", b"saved")}
    url = c.submit(0, {"flows": [flow], "lease_ms": 600_000}, key="own")[0]
    assert c.outcome(0, url, 20, key="own") == "complete"
    said = {"unknown": held("/v1/coflows/" + new_id(), "own")}
    said["another's"] = held(url, "other")
    assert all(held(url, "own"))
    c.call(0, "DELETE", url, key="own")
    assert until(lambda: c.call(1, "GET", "/v1/coflows")[1] == [], 20)
    said["released"] = held(url, "own")
finish(not any(map(any, said.values())), f"`held` is {said}")
