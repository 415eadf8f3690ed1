#!/usr/bin/env python3
"""A shuffle that falls back while the daemons are away keeps its bytes and files for as long as a Dask worker lives.

Promise (clients/python/README.md): a shuffle's release "frees the bytes and the files". docs/leases.md: when the
owner's `lease_ms` runs out, "the coflow is released". The plug-in relies on that: "Should this fail, another worker's
release or the lease ends the coflow".

Steps: a machine has two Dask workers. In mid-shuffle its daemon is stopped for 25 s. The query falls back, and is right.
Expected: once the daemon is back, the coflow is released, or nothing holds its lease of 10 minutes.
Came: the workers have given up both the release and the end of their holds. The daemon finds the holds in
SOCKET.holds, so the lease never runs out, and the saved flows and the maps' files stay.

--long waits 13 minutes for the lease, and does not look at SOCKET.holds. --control leaves the daemon alone.
"""

import os
import sys
import time

import dask.dataframe as dd
import numpy as np
import pandas as pd

from rig import Cluster, finish
from rigs.dask_cluster import Dask, until

ROWS, LONG = 600_000, "--long" in sys.argv

with Cluster(3) as c:
    c.boot()
    go = c.dir + "/go"

    def work(frame, partition_info=None):
        while partition_info["number"] == 0 and not os.path.exists(go):
            time.sleep(0.05)
        return frame

    def held():
        """The operator's list, which renews no lease."""
        return [(it["label"], it["bytes"]) for it in c.call(0, "GET", "/v1/coflows")[1]]

    def holds():
        found = os.walk(c.home(0) + "/api.sock.holds")
        return sum(len(it[2]) for it in found)

    with Dask(c, [0]) as d:
        d.start(0, "second")
        d.client.wait_for_workers(2, 90)
        rows = pd.DataFrame({"id": range(ROWS), "key": np.arange(ROWS) % 100})
        frame = dd.from_pandas(rows, 6)
        future = d.client.compute(frame.map_partitions(work, meta=rows).shuffle("key"))
        until(lambda: any(size > 10_000_000 for _, size in held()))
        if "--control" not in sys.argv:
            c.stop(0)
        open(go, "w").close()
        assert future.result(90).id.nunique() == ROWS
        del future
        if "--control" not in sys.argv:
            time.sleep(20)
            c.start(0)
        end = time.time() + (780 if LONG else 30)
        time.sleep(3)
        while held() and time.time() < end:
            time.sleep(1)
        left, count = held(), holds()
        files = sum(len(it[2]) for it in os.walk(c.root))
finish(
    not left or not (count or LONG),
    f"after the query, host 0 keeps {left}, with {count} holds and {files} files",
)
