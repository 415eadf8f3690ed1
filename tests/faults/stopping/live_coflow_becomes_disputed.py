#!/usr/bin/env python3
"""One keeper that returns with an old disk costs time only, and then catches up.

Seven hosts complete some coflows, and later expire over 4,096 released IDs each. Host 6 gets an empty disk, and so a mark
below which it is blank. Then the power fails, and host 0 comes back from a backup. It hears of the mark from host 6 before
the others start, so its copies of the coflows that host 6 does not keep are blank. With every host up, those answer
`unavailable` for good, although nobody released them and five keepers have them.

With --control host 6 keeps its disk."""

import os
import shutil
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from rig import Cluster, finish, new_id

COFLOWS, RELEASES = 40, 5600
with Cluster(7) as c:
    c.boot(
        lambda host, text: text.replace("retention_ms = 3600000", "retention_ms = 3000")
    )
    time.sleep(1)
    c.kill(0)
    shutil.copytree(c.home(0) + "/data", c.home(0) + "/backup")
    c.start(0)
    urls = [
        c.submit(1, {"flows": [{"from": 1, "to": 2, "path": c.file("a%d" % n, b"x")}]})[
            0
        ]
        for n in range(COFLOWS)
    ]
    assert all(c.outcome(1, url, 10) == "complete" for url in urls)
    with ThreadPoolExecutor(16) as pool:
        list(
            pool.map(
                lambda n: c.call(n % c.count, "DELETE", "/v1/coflows/" + new_id()),
                range(RELEASES),
            )
        )
    time.sleep(6)
    c.kill(6)
    if "--control" not in sys.argv:
        shutil.rmtree(c.home(6) + "/data")
    c.start(6)
    time.sleep(8)
    for host in range(c.count):
        c.kill(host)
    shutil.rmtree(c.home(0) + "/data")
    os.rename(c.home(0) + "/backup", c.home(0) + "/data")
    c.start(6)
    c.start(0)
    time.sleep(2)
    for host in range(1, 6):
        c.start(host)
    time.sleep(15)
    with ThreadPoolExecutor(COFLOWS) as pool:
        wrong = [
            it
            for it in pool.map(lambda url: c.call(2, "GET", url)[1], urls)
            if it.get("state") != "complete"
        ]
finish(
    not wrong,
    "with every host up, %d of %d complete coflows have no verdict %s"
    % (len(wrong), COFLOWS, sorted({(it["code"], it["message"][:34]) for it in wrong})),
)
