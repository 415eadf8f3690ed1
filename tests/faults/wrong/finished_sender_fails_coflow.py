#!/usr/bin/env python3
"""A silent host that "has no work left fails nothing", and if the admitting host dies "a keeper takes over, and the
coflow goes on". Host 0 admits a coflow and only sends in it. Seconds after all its flows are saved, it is killed. Another
mapper is late, and delivers after the host timeout. The coflow must complete. With `--control` host 5 admits it.
With `--at-once` host 5 admits it too, and host 0 is killed 0.2 s after its flow was read, not 3 s."""

import os
import sys
import time

from rig import Cluster, finish

ADMITS = 5 if sys.argv[1:] else 0
with Cluster(6) as c:
    c.boot()
    url, status, _ = c.submit(
        ADMITS,
        {
            "flows": [
                {"from": 0, "to": 1, "path": c.file("a", b"a" * 100_000)},
                {"from": 2, "to": 1, "path": c.root + "/b", "late": True},
            ]
        },
    )
    assert status == 200 and c.call(1, "GET", url + "/flows/0/0")[0] == 200
    time.sleep(0.2 if "--at-once" in sys.argv else 3)
    c.kill(0)
    began = time.time()
    c.outcome(1, url, 75)
    os.rename(c.file("new", b"b"), c.root + "/b")
    body = c.call(1, "GET", url + "?wait_ms=10000")[1]
finish(
    body["state"] == "complete",
    "%d s after the finished sender's death the coflow is %s %s"
    % (time.time() - began, body["state"], body.get("failure", "")),
)
