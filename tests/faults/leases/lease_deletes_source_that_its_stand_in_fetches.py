#!/usr/bin/env python3
"""docs/batches.md: a source "holds the leases of all its flows while it is being fetched or sent, but not while it
waits for one to be saved".

No fault. A complete coflow has a lease of 2 s. Its receiver is rerouted to host 2, which takes 5 s to fetch the flow.
Host 2 is told to send that flow, which was saved long ago, in a second coflow.
Expected: that completes. Came: the lease deletes the flow in mid-fetch, and the second coflow fails.
With --control there is no reroute, so host 2 fetches the same flow as a loan.
"""

import os
import re
import sys

from rig import MIB, Cluster, finish

with Cluster(3) as c:
    c.boot(
        lambda host, it: (
            re.sub(r"(?m)^gbps = .*", "gbps = 0.05", it) if host == 2 else it
        )
    )
    data = os.urandom(30 * MIB)
    flow = {"from": 0, "to": 1, "path": c.file("a", data)}
    first = c.submit(0, {"flows": [flow], "lease_ms": 2000})[0]
    assert c.outcome(0, first, 30) == "complete"
    if "--control" not in sys.argv:
        moves = {"receivers": [{"from": 1, "to": 2}]}
        assert c.call(0, "PUT", first + "/reroutes/0", moves)[0] == 200
    path = f"tagflow:flow/{first.rpartition('/')[2]}/0/0"
    second = c.submit(2, {"flows": [{"from": 2, "to": 0, "path": path}]})[0]
    verdict = c.outcome(2, second, 40)
    failure = c.call(2, "GET", second)[1].get("failure")
    good = verdict == "complete" and c.check(0, second, data) == "ok"
finish(good, f"the second coflow is {verdict}: {failure}")
