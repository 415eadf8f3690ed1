#!/usr/bin/env python3
"""After all sources are put right, a read is still told `data_lost`, from a wrong copy that was fetched before.

With --control both sources were missing, so no wrong copy was fetched."""

import os
import shutil
import sys
import time

import rig

control = "--control" in sys.argv
with rig.Cluster(6) as c:
    c.boot()
    a, b = os.urandom(100_000), os.urandom(100_000)
    paths = [c.file("a", a), c.file("b", b)]
    url, status, body = c.submit(
        0,
        {
            "flows": [
                {"from": 1, "to": 3, "path": paths[0]},
                {"from": 2, "to": 3, "path": paths[1]},
            ]
        },
    )
    assert c.outcome(0, url, 10) == "complete"
    wrong = []
    for pause in (1.5, 2.2, 2.9, 3.6, 4.3):
        os.unlink(paths[0]) if control else c.file("a", a[::-1])
        os.unlink(paths[1])
        c.kill(3)
        shutil.rmtree(c.home(3) + "/data")
        c.start(3)
        time.sleep(1)
        c.file("a", a), c.file("b", b)
        time.sleep(pause)
        status, got = c.call(3, "GET", url + "/flows/0/0", timeout=30)
        if got != a:
            wrong.append((pause, status, got))
    rig.finish(
        not wrong,
        "reads that failed although every source had been right for so many seconds: %s"
        % wrong,
    )
