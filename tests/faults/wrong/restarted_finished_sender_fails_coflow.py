#!/usr/bin/env python3
"""A silent host that "has no work left fails nothing". Host 3 has delivered its one source, and is restarted (not with --control).
Seconds later it dies, and the steward restarts. Another mapper is late, and delivers after the host timeout, here 6 s."""

import os
import sys
import time

import rig

with rig.Cluster(7) as c:
    c.boot(
        lambda host, text: text.replace(
            "host_timeout_ms = 60000", "host_timeout_ms = 6000"
        )
    )
    done = {
        "senders": [{"host": 3, "path": c.file("a", b"a" * 1000)}],
        "receivers": [{"host": 1}, {"host": 2}],
    }
    late = {"from": 4, "to": 1, "path": c.root + "/b", "late": True}
    url, status, _ = c.submit(0, {"flows": [late], "shuffles": [done]})
    assert status == 200 and c.call(1, "GET", url + "/flows/0/1")[0] == 200
    time.sleep(2)
    if "--control" not in sys.argv:
        c.kill(3)
        c.start(3)
    time.sleep(3)
    c.kill(3)
    c.kill(0)
    c.start(0)
    c.outcome(5, url, 10)
    os.rename(c.file("new", b"b"), c.root + "/b")
    body = c.call(5, "GET", url + "?wait_ms=15000")[1]
rig.finish(
    body["state"] == "complete",
    "the coflow is %s %s" % (body["state"], body.get("failure", "")),
)
