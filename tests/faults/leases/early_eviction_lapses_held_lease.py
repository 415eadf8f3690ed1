#!/usr/bin/env python3
# Expected to fail
"""A held lease lapses, and a complete coflow is deleted, when its owner's host is cut off for half the host timeout.

Promise (leases.md): "A lease can run long, but never short ... The exception is an owner whose host cannot reach the
coflow's steward ... for the whole host timeout." P5: cutting off a host may cost time, never a right answer.
membership.md, of an eviction: "No coflow fails for that."

Steps: seven stable hosts with default settings, so the host timeout is 60 s. A coflow with a lease of 20 s completes
on host 6, where its owner holds the lease. Host 6 is cut off for 35 s. Meanwhile host 5 runs `tagflow leave`, which
has host 6 evicted after 10 s. With --control no host leaves.

Expected: the flow can be read afterwards. Came: the coflow is released, and its bytes are deleted."""

import os
import sys
import threading
import time

from addressed import Site, heal
from machines import cut
from pool import until
from rig import finish

with Site(7) as c:
    c.found()
    assert c.settled()
    data = os.urandom(100_000)
    flows = [{"from": 0, "to": 6, "path": c.file("a", data)}]
    url = c.submit(0, {"flows": flows, "lease_ms": 20_000})[0]
    assert c.outcome(0, url, 10) == "complete"
    hold = c.call(6, "PUT", "%s/holds/1?pid=%d" % (url, os.getpid()))[1]
    assert hold["held"], hold
    assert c.check(6, url, data) == "ok"
    began = time.time()
    cut([6], range(6))
    if "--control" not in sys.argv:
        threading.Thread(target=c.command, args=(5, "leave"), daemon=True).start()
    evicted = until(lambda: c.standings(0)[6] == "evicted", 35) and time.time() - began
    time.sleep(max(0, began + 35 - time.time()))
    heal()
    assert until(lambda: c.standings(0)[6] == "active", 60)
    status = c.call(6, "GET", url)[1]
    time.sleep(2)
    read = c.check(6, url, data)
finish(
    read == "ok" and status.get("released") is False,
    "the owner's host was cut off for 35 s of a host timeout of 60, and %s. The coflow is %s, released: %s. A read gives: %s"
    % (
        "evicted after %.0f s" % evicted if evicted else "not evicted",
        status.get("state"),
        status.get("released"),
        read,
    ),
)
