#!/usr/bin/env python3
"""A read renews the lease for as long as it lasts. A reader may stall for as long as it likes, and still gets the right bytes.

`tagflow read ID 0-99 | consumer`, on a complete coflow with a lease of 3 s. The consumer is busy for 8 s before it takes the bytes.
`--control` reads the same flows in one HTTP call, with the same stall."""

import os
import subprocess
import sys
import time

from rig import BINARY, Cluster, finish

SIZE, FLOWS = 200_000, 100
with Cluster(6) as c:
    c.boot()
    flows = [{"from": 0, "to": 1, "path": c.file("part", os.urandom(SIZE))}] * FLOWS
    url, _, _ = c.submit(0, {"flows": flows, "lease_ms": 3000})
    assert c.outcome(0, url, 20) == "complete"
    if "--control" in sys.argv:
        answer = c.request(
            1, "POST", url + "/read", {"flows": [{"index": 0, "count": FLOWS}]}
        )
        time.sleep(8)
        got, said = len(answer.read()) - 16 * FLOWS, ""
    else:
        reader = subprocess.Popen(
            [
                BINARY,
                "read",
                url.split("/")[-1],
                "0-%d" % (FLOWS - 1),
                "--socket",
                c.home(1) + "/api.sock",
            ],
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
        )
        time.sleep(8)
        data, said = reader.communicate()
        got, said = len(data), said.decode().strip()
finish(
    got == SIZE * FLOWS,
    "the consumer got %d of %d bytes. %s" % (got, SIZE * FLOWS, said),
)
