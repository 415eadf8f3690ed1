#!/usr/bin/env python3
"""A daemon chooses the IDs that it issues, so a stage among live hosts need not wait for keepers that are long dead.

Some hosts of 30 die. Host 0 is made to see that, and waits for three host timeouts. It then issues 200 IDs, and
submits a flow between live hosts under each. All must complete. The share of dead hosts is high only to make it show:
it is about 20 times the cube of that share.

Trigger: six hosts are dead. With --control two are."""

import collections
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from rig import Cluster, finish

DEAD = [4, 9, 14, 19, 24, 29][: 2 if "--control" in sys.argv else 6]
with Cluster(30) as c:
    c.boot(
        lambda host, text: text.replace(
            "host_timeout_ms = 60000", "host_timeout_ms = 5000"
        ).replace("call_timeout_ms = 20000", "call_timeout_ms = 5000"),
        lambda host: " rack=r%d" % (host // 5),
    )
    path = c.file("a", os.urandom(10_000))
    time.sleep(5)
    for host in DEAD:
        c.kill(host)
    end = time.time() + 15
    while time.time() < end:
        assert [
            it["host"]
            for it in c.call(0, "GET", "/v1/fleet")[1]
            if it["condition"] == "silent"
        ] == DEAD

    def stage(_):
        status, body = c.call(0, "POST", "/v1/ids")
        if status == 200:
            body = c.call(
                0,
                "PUT",
                "/v1/coflows/%s?wait_ms=10000" % body["id"],
                {"flows": [{"from": 1, "to": 2, "path": path}]},
            )[1]
        return body.get("state") or body["code"]

    with ThreadPoolExecutor(16) as pool:
        outcomes = collections.Counter(pool.map(stage, range(200)))
finish(
    outcomes["complete"] == 200,
    "beside %d long dead hosts of 30, stages under issued IDs end as %s"
    % (len(DEAD), dict(outcomes)),
)
