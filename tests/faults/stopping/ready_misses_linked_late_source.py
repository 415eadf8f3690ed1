#!/usr/bin/env python3
"""A late source's flows "start within 0.5 s of its rename into place, or at once on `POST /ready`". Nine late sources (with
`--control`, eight) are links in one directory, to files that tasks then rename into place in another. `/ready` follows."""

import os
import sys
import time

from rig import Cluster, finish

COUNT = 8 if "--control" in sys.argv else 9
with Cluster(3) as c:
    c.boot()
    os.mkdir(c.root + "/links")
    for n in range(COUNT):
        os.symlink("../out/%d" % n, "%s/links/%d" % (c.root, n))
    url, status, _ = c.submit(
        2,
        {
            "flows": [
                {"from": 0, "to": 1, "path": "%s/links/%d" % (c.root, n), "late": True}
                for n in range(COUNT)
            ]
        },
    )
    assert status == 200
    time.sleep(2)
    for n in range(COUNT):
        os.rename(c.file("out/new", b"x"), "%s/out/%d" % (c.root, n))
    assert c.call(0, "POST", url + "/ready")[0] == 204
    end = c.outcome(2, url, 20)
finish(end == "complete", "20 s after the renames and /ready the coflow is %s" % end)
