#!/usr/bin/env python3
"""From 0.1 s after a verdict, a receiver serves its saved flows with no keeper at all, until it restarts.
The coflow completes, two seconds pass, and every other host stops."""

import time

import rig

with rig.Cluster(6) as c:
    c.boot()
    time.sleep(1)
    url, status, _ = c.submit(
        0, {"flows": [{"from": 2, "to": 1, "path": c.file("a", b"a" * 1000)}] * 2}
    )
    assert status == 200 and c.outcome(0, url, 20) == "complete"
    time.sleep(2)
    for host in [0, 2, 3, 4, 5]:
        c.kill(host)
    began = time.time()
    status, body = c.call(1, "GET", url + "/flows/0/1")
rig.finish(
    status == 200,
    "after %.1f s the read gets %d %s"
    % (time.time() - began, status, "" if status == 200 else body),
)
