#!/usr/bin/env python3
# Expected to fail
"""A `stream` that ends while its daemon is away holds the coflow's lease for the rest of the process's life.

Promise (clients/python/README.md): a `stream` "holds the coflow's lease from its first piece to its last, so close one
that you leave unfinished". docs/api.md: `lease_ms` releases the coflow "once it has had no reader and no call by its
owner" for that long.

Steps: a coflow has a lease of 2 s. A client with a patience of 2 s takes a first piece. The daemon is killed, the stream
is closed, and the daemon returns 8 s later. With the default patience, it must be away for 31 s.
Expected: the coflow is released a few seconds later.
Came: it stays, since the client has given up ending its hold, and the daemon has kept that in a file.

--control closes the stream before the kill.
"""

import os
import sys
import time

from rig import MIB, Cluster, finish

sys.path.insert(0, "clients/python/src")
from tagflow import Client, Flow

with Cluster(3) as c:
    c.boot()
    client = Client(c.home(1) + "/api.sock", patience=2)
    coflow, path = client.new_id(), c.file("data", os.urandom(8 * MIB))
    client.submit(coflow, [Flow(0, 1, path)], lease_ms=2000, wait=30)
    stream = client.stream(coflow, 0)
    next(stream)
    if "--control" in sys.argv:
        stream.close()
    c.kill(1)
    stream.close()
    time.sleep(8)
    c.start(1)
    end = time.time() + 30
    time.sleep(3)
    # The operator's list renews no lease.
    while (left := c.call(1, "GET", "/v1/coflows")[1]) and time.time() < end:
        time.sleep(1)
finish(not left, f"with a lease of 2 s and no reader, host 1 keeps {left}")
