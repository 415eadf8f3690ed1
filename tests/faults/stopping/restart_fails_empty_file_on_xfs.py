#!/usr/bin/env python3
"""A restart costs time, and never a right answer (docs/guarantees.md).

A call names an empty, synced file on XFS while its sender restarts. With --control the sender stays up.
"""

import os
import subprocess
import sys
import time

from rig import UNBOUND, Cluster, finish

with Cluster(6) as cluster:
    image = cluster.dir + "/xfs"
    subprocess.run(["truncate", "--size", "400M", image], check=True)
    subprocess.run(["mkfs.xfs", "-q", image], check=True)
    subprocess.run(["mount", "-o", "loop", image, cluster.root], check=True)
    cluster.boot()
    with open(cluster.root + "/empty", "wb") as out:
        os.fsync(out.fileno())
    if "--control" not in sys.argv:
        cluster.kill(1)
    manifest = {"flows": [{"from": 1, "to": 2, "path": out.name}]}
    url, status, body = cluster.submit(0, manifest, UNBOUND, issued=True)
    assert status in (200, 202), body
    time.sleep(2)
    if 1 not in cluster.daemons:
        cluster.start(1)
    outcome = cluster.outcome(0, url, 30)
    finish(
        outcome == "complete", f"the coflow of an untouched empty file gave: {outcome}"
    )
