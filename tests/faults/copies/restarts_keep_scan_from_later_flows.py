#!/usr/bin/env python3
"""docs/copies.md: damage is found "by a background scan at `storage.scan_bytes_per_s`".

A host's pass takes 2 s of rest and about 5 s of reading, and its daemon restarts every 4 s. By default that is like a terabyte on a host that restarts daily. Its newest flow is damaged,
and has a second copy. After ten runs the scan has had time for about four passes, so it must have mended the flow. It begins at the oldest flow after every start, and never gets there. `--control` does not restart the daemon.
"""

import os
import sys

from holders import Stage
from pool import until
from rig import MIB, Cluster, finish

HOST = 2


def places():
    for path in c.segments("data", HOST):
        with open(path, "rb") as file:
            if (at := file.read().find(mark)) >= 0:
                yield path, at


with Cluster(3) as c:
    fast = "[storage]\nscan_bytes_per_s = 2000000000\n"
    c.boot(lambda _, text: text.replace("scan_bytes", "#").replace("[storage]\n", fast))
    # The scan counts each of these as 64 kB.
    index = c.file("index", b"".join(n.to_bytes(8, "big") for n in range(1001)))
    sender = {"host": 0, "path": c.file("small", os.urandom(1000)), "index": index}
    url = c.submit(
        0,
        {
            "shuffles": [
                {"senders": [sender] * 150, "receivers": [{"host": HOST}] * 1000}
            ]
        },
    )[0]
    assert c.outcome(0, url, 50) == "complete"
    stage = Stage(c, [0], [HOST], 2, sizes=[MIB])
    mark = stage.parts[0][0][-4000:-3984]
    c.stop(HOST)
    c.start(HOST)
    assert stage.read(HOST, 0) == "ok"
    path, at = next(places())
    with open(path, "r+b") as file:
        file.seek(at)
        file.write(bytes(16))
        os.fsync(file.fileno())
    for runs in range(1, 11):
        if mended := until(lambda: any(places()), 4):
            break
        if "--control" not in sys.argv:
            c.stop(HOST)
            c.start(HOST)
    finish(
        mended,
        f"after {4 * runs} s the damage is {'mended' if mended else 'still there'}, and `at_risk` is {stage.at_risk()}",
    )
