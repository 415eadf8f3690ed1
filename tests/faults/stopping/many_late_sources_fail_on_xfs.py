#!/usr/bin/env python3
"""A sender that awaits very many late sources fails sound ones on XFS.

Promise (docs/sources.md): only a sender that misses the call needs proof against a failed writeback.

Steps, with no fault: a coflow names 35,000 late sources, each in its own directory. A few are synced and renamed into place.

Expected: the coflow runs on. Came: `source_missing`. With --control it names 3,500.
"""

import os
import subprocess
import sys
import time

from rig import Cluster, finish

COUNT = 3_500 if "--control" in sys.argv else 35_000
with Cluster(3) as c:
    mount = "mkdir in/xfs && truncate -s 400M image && mkfs.xfs -q image && mount -o loop image in/xfs"
    subprocess.run(mount, cwd=c.dir, shell=True, check=True)
    c.boot()
    c.save(0, 1, 1)
    paths = [f"{c.root}/xfs/{i}/part" for i in range(COUNT)]
    for path in paths:
        os.mkdir(os.path.dirname(path))
    flows = [{"from": 0, "to": 1, "path": path, "late": True} for path in paths]
    url, status, answer = c.submit(2, {"flows": flows})
    assert status == 200, answer
    time.sleep(8)
    for path in paths[:: COUNT // 7]:
        made = c.file("xfs/temporary", os.urandom(100_000))
        subprocess.run(["sync", made], check=True)
        os.rename(made, path)
    end = c.outcome(2, url, 40)
finish(end == "running", f"the coflow is {end}")
