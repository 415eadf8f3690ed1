#!/usr/bin/env python3
"""docs/batches.md: a source "holds the leases of all its flows while it is being fetched or sent".

No fault. An open independent coflow with a lease of 2 s has a saved batch, whose file is then deleted.
Its receiver is rerouted to host 2, which takes 5 s to get it. A second coflow sends that flow on.
Expected: that completes. Came: the lease deletes the flow in mid-fetch, and the second coflow fails.
With --control there is no reroute, so host 2 fetches the same flow as a loan.
With --slow there is no lease, and the fetch outlasts a short host timeout: the flow "was not saved".
"""

import os
import re
import sys

from pool import limits
from rig import MIB, Cluster, finish

SLOW = "--slow" in sys.argv


def edit(host, text):
    text = limits(host_timeout_ms=5000)(host, text) if SLOW else text
    return re.sub(r"(?m)^gbps = .*", "gbps = 0.05", text) if host == 2 else text


with Cluster(3) as c:
    c.boot(edit)
    data = os.urandom((60 if SLOW else 30) * MIB)
    terms = {"open": True, "independent": True} | ({} if SLOW else {"lease_ms": 2000})
    file = c.file("a", data)
    first = c.submit(0, terms)[0]
    (path,) = c.call(1, "PUT", first + "/batches/0/files", {"paths": [file]})[1][
        "paths"
    ]
    os.unlink(file)
    if "--control" not in sys.argv:
        moves = {"receivers": [{"from": 1, "to": 2}]}
        assert c.call(0, "PUT", first + "/reroutes/0", moves)[0] == 200
    second = c.submit(2, {"flows": [{"from": 2, "to": 0, "path": path}]})[0]
    verdict = c.outcome(2, second, 60)
    failure = c.call(2, "GET", second)[1].get("failure")
    good = verdict == "complete" and c.check(0, second, data) == "ok"
finish(good, f"the second coflow is {verdict}: {failure}")
