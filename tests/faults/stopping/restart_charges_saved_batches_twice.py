#!/usr/bin/env python3
"""Quotas and reservations hold through a restart, which costs time only.

The receiver's quota is 100 MB. An open coflow declares every size, and needs 62 MB in all: an empty batch, one of 60 MB,
which is saved, and two of 1 MB, the first of them late. The receiver restarts before the last is added. It takes the empty batch
for an undeclared one, and so adds the declared sizes on top of the bytes that it finds on its disk. The last batch is
refused as one that can never fit, and the coflow fails.

With --control the receiver does not restart."""

import os
import sys
import time

from rig import Cluster, finish

MB = 1_000_000
with Cluster(3) as c:
    c.boot(
        lambda host, text: text.replace(
            "[limits]", "[limits]\ntenant_bytes = %d" % (100 * MB)
        )
    )
    url, _, _ = c.submit(0, {"open": True})

    def add(number, size, late=False):
        path = (
            "%s/%d" % (c.root, number)
            if late
            else c.file(str(number), os.urandom(size))
        )
        flow = {"from": 0, "to": 1, "path": path, "bytes": size, "late": late}
        return c.call(0, "PUT", "%s/batches/%d" % (url, number), {"flows": [flow]})

    assert [add(0, 0)[0], add(1, 60 * MB, late=True)[0]] == [200, 200]
    os.rename(c.file("part", os.urandom(60 * MB)), c.root + "/1")
    assert c.call(1, "GET", url + "/flows/1/0")[0] == 200
    assert add(2, MB, late=True)[0] == 200
    time.sleep(2)
    if "--control" not in sys.argv:
        c.kill(1)
        c.start(1)
    assert c.call(1, "GET", url + "/flows/1/0")[0] == 200
    charged = c.call(1, "GET", "/v1/coflows")[1][0]["bytes"]
    refusal = add(3, MB)[1].get("message", "")
    os.rename(c.file("part", os.urandom(MB)), c.root + "/2")
    c.call(0, "POST", url + "/seal")
    outcome = c.outcome(0, url, 20)
finish(
    outcome == "complete",
    "61 MB are charged as %d MB, and the coflow ended as %s %s"
    % (charged // MB, outcome, refusal),
)
