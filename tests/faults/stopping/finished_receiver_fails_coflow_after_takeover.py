#!/usr/bin/env python3
"""A silent host that "has no work left fails nothing". Receiver 1 has saved its only flow, and dies. The steward restarts (not with
--control), and the coflow is sealed. It must complete, and the flow be read once host 1 is back. The host timeout is 6 s."""

import sys
import time

import rig

with rig.Cluster(7) as c:
    c.boot(
        lambda host, text: text.replace(
            "host_timeout_ms = 60000", "host_timeout_ms = 6000"
        )
    )
    url, _, _ = c.submit(0, {"open": True})
    flows = [{"from": 2, "to": 1, "path": c.file("a", b"a" * 1000)}]
    assert c.call(0, "PUT", url + "/batches/0", {"flows": flows})[0] == 200
    while c.call(0, "GET", url)[1]["flows_saved"] == 0:
        time.sleep(0.05)
    time.sleep(2)
    c.kill(1)
    if "--control" not in sys.argv:
        c.kill(0)
        c.start(0)
    c.call(3, "POST", url + "/seal")
    body = c.call(3, "GET", url + "?wait_ms=20000")[1]
    c.start(1)
    read = c.call(1, "GET", url + "/flows/0/0")
rig.finish(
    body["state"] == "complete" and read == (200, b"a" * 1000),
    "the coflow is %s %s" % (body["state"], body.get("failure", "")),
)
