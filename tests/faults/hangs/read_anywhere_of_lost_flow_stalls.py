#!/usr/bin/env python3
"""In a healthy cluster, a read with `anywhere` of a lost flow can wait up to a minute for its error.

Promise (failures.md, Lost flows): if the copy and the source are gone, "a read gives `data_lost`". testing.md: "After
healing, no call may wait 10 s without progress".

Steps: a coflow with two flows to host 1 completes. Its sources are deleted, and host 1 returns with an empty disk.
After 45 s a client reads the first flow at host 1, and then the second at host 3 with `anywhere`.

Expected: `data_lost` at once, twice. Came: the second read waits for 20 s or more.
With --control it is at host 1 too.
"""

import os
import shutil
import sys
import time

from rig import Cluster, finish

at = 1 if "--control" in sys.argv else 3
with Cluster(6) as c:
    c.boot()
    flows = [
        {"from": 0, "to": 1, "path": c.file(name, os.urandom(1000))} for name in "ab"
    ]
    url = c.submit(0, {"flows": flows})[0]
    assert c.outcome(0, url, 20) == "complete"
    for flow in flows:
        os.unlink(flow["path"])
    c.kill(1)
    shutil.rmtree(c.home(1) + "/data")
    c.start(1)
    assert c.check(1, url, b"") == "data_lost"
    time.sleep(45)
    assert c.check(1, url, b"") == "data_lost"
    start = time.time()
    code = c.call(at, "GET", url + "/flows/0/1?anywhere=true", timeout=55)[1]["code"]
    took = time.time() - start
    finish(
        code == "data_lost" and took < 10,
        f"the read at host {at} gave {code} after {took:.0f} s",
    )
