#!/usr/bin/env python3
"""a lease holds "while `tagflow read` waits for its consumer". docs/api.md: it "holds the lease while its output blocks", and a pipe is written in place.

`tagflow read -o PIPE` waits for the consumer of a named pipe, which opens it after 8 s. The lease is 3 s. `--control` has the consumer open it at once, and read after 8 s.
"""

import os
import subprocess
import sys
import time

from rig import BINARY, Cluster, finish

DATA = os.urandom(3_000_000)
with Cluster(4) as c:
    c.boot()
    flows = [{"from": 0, "to": 1, "path": c.file("a", DATA)}] * 2
    url, _, _ = c.submit(0, {"flows": flows, "lease_ms": 3000})
    assert c.outcome(0, url, 20) == "complete"
    pipe = c.dir + "/pipe"
    os.mkfifo(pipe)
    command = [
        BINARY,
        "read",
        url.split("/")[-1],
        "0-1",
        "-o",
        pipe,
        "--socket",
        c.home(1) + "/api.sock",
    ]
    reader = subprocess.Popen(command, stderr=subprocess.PIPE)
    consumer = open(pipe, "rb") if "--control" in sys.argv else None
    time.sleep(8)
    got = (consumer or open(pipe, "rb")).read()
    said = reader.communicate(timeout=60)[1].decode().strip()
finish(
    got == DATA * 2,
    "the consumer got %d of %d bytes. %s" % (len(got), 2 * len(DATA), said),
)
