#!/usr/bin/env python3
# Needs a quiet machine
"""One tenant's sources that wait for saved flows must not hold up another tenant's.

Tenant b submits a stage whose maps are late, and a second stage whose late sources name the flows
of the first. Both are within its portions. Tenant a then sends on five kept bytes. With --control
the second stage names late files instead.
"""

import sys
import time

from rig import Cluster, finish
from rigs.tenants import CONTROL, A, B, with_tenants

# With --many the bytes wait for over the host timeout, and their coflow fails.
FLOWS, PATIENCE = (200_000, 100) if "--many" in sys.argv else (80_000, 10)
RECEIVERS = 200

with Cluster(2) as cluster:
    cluster.boot(with_tenants)
    store = cluster.submit(0, {"open": True, "independent": True}, token=A)[0]
    kept = cluster.call(1, "PUT", store + "/batches/0/bytes", b"hello", token=A)[1]

    maps = [f"{cluster.root}/map{n}" for n in range(FLOWS // RECEIVERS)]
    shuffle = {
        "senders": [{"host": 1, "path": path, "late": True} for path in maps],
        "receivers": [{"host": 0}] * RECEIVERS,
    }
    first, status, body = cluster.submit(0, {"shuffles": [shuffle]}, token=B)
    assert status == 200, body
    prefix = cluster.root if CONTROL else f"tagflow:flow/{first.split('/')[-1]}/0"
    flows = [
        {"from": 0, "to": 1, "path": f"{prefix}/{n}", "late": True}
        for n in range(FLOWS)
    ]
    # A refusal would keep the tenants apart too.
    status, body = cluster.submit(0, {"flows": flows}, token=B)[1:]
    assert status in (200, 413, 429), body
    time.sleep(5)

    began = time.time()
    flows = [{"from": 0, "to": 1, "path": kept["paths"][0]}]
    url, status, body = cluster.submit(0, {"flows": flows}, token=A)
    assert status == 200, body
    outcome = cluster.outcome(0, url, PATIENCE, token=A)
    print(cluster.call(0, "GET", url, token=A)[1].get("failure", ""))
    finish(
        outcome == "complete",
        f"the other tenant's five bytes are {outcome} after {time.time() - began:.1f} s",
    )
