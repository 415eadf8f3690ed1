#!/usr/bin/env python3
"""Nothing waits in a link's queue without a bound. A complete coflow's receiver loses its disk. While it fetches the
flow again, the source is deleted (not with `--control`) and its sender restarts. Reads give `data_lost`, and 30 s later
the coflow must have left the downlink's queue."""

import os
import shutil
import sys
import time

from rig import MIB, Cluster, finish

with Cluster(4) as c:
    c.boot()
    path = c.file("a", os.urandom(200 * MIB))
    url, _, _ = c.submit(2, {"flows": [{"from": 0, "to": 1, "path": path}]})
    assert c.outcome(2, url, 20) == "complete"
    c.kill(1)
    shutil.rmtree(c.home(1) + "/data")
    c.start(1)
    while not c.call(1, "GET", "/v1/host")[1]["counters"]["bytes_saved"]:
        time.sleep(0.02)
    c.kill(0)
    if "--control" not in sys.argv:
        os.unlink(path)
    c.start(0)
    status = c.call(1, "GET", url + "/flows/0/0")[0]
    time.sleep(30)
    queue = c.call(1, "GET", "/v1/host?queue=10")[1]["downlink"]
finish(
    not queue,
    "the read got HTTP %d, and the downlink's queue has %s"
    % (status, [(it["bytes_left"], it["idle_ms"]) for it in queue]),
)
