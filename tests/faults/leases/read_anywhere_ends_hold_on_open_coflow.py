#!/usr/bin/env python3
"""docs/leases.md: a hold renews the lease "for as long as it lasts, at any host".

An open coflow has the default lease, of 3 s. Its owner takes a hold at a third host while it reads a saved batch there. Three leases later the coflow must be open.
"""

import os
import time

from pool import limits
from rig import MIB, Cluster, finish

with Cluster(3) as c:
    c.boot(limits(lease_ms=3000))
    data = os.urandom(30 * MIB)
    url = c.submit(0, {"open": True, "independent": True})[0]
    assert c.call(0, "PUT", url + "/batches/0/bytes", data)[0] == 200
    read = c.request(2, "GET", url + "/flows/0/0?anywhere=true")
    assert c.call(2, "PUT", f"{url}/holds/1?pid={os.getpid()}")[1]["held"]
    assert read.read() == data
    time.sleep(9)
    state = c.outcome(0, url, 0)
finish(state == "open", f"under its hold the coflow is {state}")
