#!/usr/bin/env python3
"""`tagflow read` stops holding the lease when its host returns with an empty disk, and the running coflow is released under it.

docs/api.md: `read` "holds the lease while its output blocks". A lease never runs short. An empty disk costs only time.
The consumer is busy for 8 s, and the lease is 3 s.
`--control` restarts the host with its disk. `--long-lease` empties it under a lease of 60 s, to show that the flows do come back.
"""

import os
import shutil
import subprocess
import sys
import time

from rig import BINARY, Cluster, finish

DATA, FLOWS = os.urandom(100_000), 60
with Cluster(4) as c:
    c.boot()
    flows = [{"from": 0, "to": 1, "path": c.file("a", DATA)}] * FLOWS + [
        {"from": 0, "to": 1, "path": c.root + "/late", "late": True}
    ]
    url, _, _ = c.submit(
        0, {"flows": flows, "lease_ms": 60_000 if "--long-lease" in sys.argv else 3000}
    )
    while c.call(0, "GET", url)[1]["flows_saved"] < FLOWS:
        time.sleep(0.05)
    command = [
        BINARY,
        "read",
        url.split("/")[-1],
        "0-%d" % (FLOWS - 1),
        "--socket",
        c.home(1) + "/api.sock",
    ]
    reader = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
    time.sleep(1)
    c.kill(1)
    if "--control" not in sys.argv:
        shutil.rmtree(c.home(1) + "/data")
    c.start(1)
    time.sleep(8)
    got, said = reader.communicate(timeout=60)
finish(
    got == DATA * FLOWS,
    "the consumer got %d of %d bytes. %s"
    % (len(got), len(DATA) * FLOWS, said.decode().strip()),
)
