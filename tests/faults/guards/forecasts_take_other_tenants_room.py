#!/usr/bin/env python3
# Expected to fail
"""A tenant with a small quota must not keep another from an empty disk.

Tenant b may have 10 MB of a disk of 300 MB. It has 25 stages with no declared sizes, in each of which
one map of 150 has finished. The receiver holds room back for what it expects of them, whatever
their quota. Tenant a then sends one file of 20 MB. With --control no map has finished.
"""

import os
import time

from rig import Cluster, finish
from rigs.tenants import CONTROL, A, B, tenant

DISK, QUOTA, STAGES, MAPS, MAP_BYTES = 300_000_000, 10_000_000, 25, 150, 100_000


def edit(host, text):
    text = text.replace("[storage]", f"[storage]\nmax_bytes = {DISK}")
    return text + tenant("a", A) + tenant("b", B, max_bytes=QUOTA)


with Cluster(2) as cluster:
    cluster.boot(edit)
    for stage in range(STAGES):
        paths = [f"{cluster.root}/{stage}-{n}" for n in range(MAPS)]
        if not CONTROL:
            cluster.file(f"{stage}-0", os.urandom(MAP_BYTES))
        flows = [{"from": 0, "to": 1, "path": path, "late": True} for path in paths]
        # A refusal of tenant b would be right too.
        status, body = cluster.submit(0, {"flows": flows}, token=B)[1:]
        assert status in (200, 429), body
    time.sleep(1)

    flow = {"from": 0, "to": 1, "path": cluster.file("a", os.urandom(20_000_000))}
    url, status, body = cluster.submit(0, {"flows": [flow]}, "?wait_ms=30000", token=A)
    if status == 200:
        body = cluster.call(0, "GET", url + "?wait_ms=30000", token=A)[1]
    cause = body.get("failure", body)
    free = cluster.call(1, "GET", "/v1/host")[1]["free_bytes"]
    finish(
        body.get("state") == "complete",
        f"with {free // 10**6} MB free, the other tenant's 20 MB gave "
        f"{cause.get('code', 'complete')}: {cause.get('message', '')}",
    )
