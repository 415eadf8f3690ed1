#!/usr/bin/env python3
"""docs/leases.md: a numbered hold holds the lease until "your process ends", and has no "effect unless its caller may
read the coflow".

A process takes a hold with the wrong key, and then takes it again with the right one, which answers `held: true`.
Expected: the coflow stays. Came: its lease deletes it. With --control the first call is left out.
"""

import http.client
import json
import os
import socket
import sys
import time

from rig import Cluster, finish, new_id


def call(c, key, method, path, body=None):
    link = http.client.HTTPConnection("localhost")
    link.sock = socket.socket(socket.AF_UNIX)
    link.sock.connect(c.home(0) + "/api.sock")
    link.request(method, path, body and json.dumps(body), {"Tagflow-Key": key})
    answer = json.loads(link.getresponse().read())
    link.close()
    return answer


with Cluster(3) as c:
    c.boot()
    url, right = "/v1/coflows/" + new_id(), "r" * 20
    flow = {"from": 0, "to": 1, "path": "tagflow:filler"}
    manifest = {"flows": [flow], "lease_ms": 2000}
    assert (
        call(c, right, "PUT", url + "?wait_ms=20000", manifest)["state"] == "complete"
    )
    hold = f"{url}/holds/1?pid={os.getpid()}"
    if "--control" not in sys.argv:
        call(c, "w" * 20, "PUT", hold)
    assert call(c, right, "PUT", hold)["held"]
    time.sleep(8)
    released = call(c, right, "GET", url)["released"]
finish(not released, f"under a hold with the right key, released is {released}")
