#!/usr/bin/env python3
"""A lost flow is read again once its source is put right. The source is
replaced by one that passes the quota, and the receiver loses its disk and is read. The first bytes are then put back.
Reads must give `data_lost` until then."""

import os
import shutil
import time

import rig

GOOD = b"a" * 1000


def put(data):
    os.rename(c.file("new", data), c.root + "/data")
    return c.root + "/data"


def read_for(seconds):
    until = time.time() + seconds
    while (answer := c.check(1, url, GOOD)) != "ok" and time.time() < until:
        time.sleep(0.5)
    return answer


with rig.Cluster(6) as c:
    quota = "[limits]\ntenant_bytes = %d" % (2 * rig.MIB)
    c.boot(lambda host, text: text.replace("[limits]", quota))
    url = c.submit(2, {"flows": [{"from": 0, "to": 1, "path": put(GOOD)}]})[0]
    assert c.outcome(2, url, 30) == "complete"
    put(b"b" * 16 * rig.MIB)
    c.kill(1)
    shutil.rmtree(c.home(1) + "/data")
    c.start(1)
    changed = read_for(3)
    assert "data_lost" in changed, changed
    put(GOOD)
    mended = read_for(20)
rig.finish(
    mended == "ok", "reads gave %s, and once it was put right %s" % (changed, mended)
)
