#!/usr/bin/env python3
"""The paths of calls that keep files count against the limits on request bodies.

One call names four million short paths, each of which would become a flow. Then a client repeats a call with
12 MB of paths, and takes none of the answers. It must be refused before it holds 64 MiB, and served once it lets go.
"""

import os

from pool import until
from rig import Cluster, finish
from rigs.stress import mib
from rigs.tenants import Guarded

# docs/limits.md gives a body 64 MiB, and 256 once it is parsed.
ALLOWED_MIB, REPEATS = 500, 7

with Cluster(1) as cluster:
    cluster.boot()
    store = cluster.submit(0, {"open": True, "independent": True})[0]
    url = store + "/batches/0/files"
    refusal = cluster.call(0, "PUT", url, {"paths": ["/a"] * 4_000_000}, timeout=120)
    assert refusal[0] == 413, refusal
    peak = mib(cluster, 0, "VmHWM")

    deep = "/".join(["d" * 250] * 6)
    os.makedirs(f"{cluster.root}/{deep}")
    paths = {"paths": [cluster.file(deep + "/map", b"hello")] * 8_000}

    def keep():
        return Guarded.request(cluster, 0, "PUT", url, paths, timeout=200)

    assert until(lambda: keep().status == 200, 200)
    answers = [keep() for _ in range(REPEATS)]
    statuses = [it.status for it in answers]
    for answer in answers:
        answer.close()
    is_served = until(lambda: keep().status == 200, 200)
    finish(
        peak <= ALLOWED_MIB and statuses[-1] == 503 and is_served,
        f"one refused call took {peak} MiB, and repeats that nobody read gave {statuses}",
    )
