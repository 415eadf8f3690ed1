#!/usr/bin/env python3
"""A silent host with no work left fails nothing, and a reroute keeps every other saved flow. An open coflow has a shuffle of 34 reducers, and one
flow between two other hosts. All is saved, nothing is read, and the steward stays. One of the shuffle's receivers dies. The lone flow gets a new receiver, which opens
none of the shuffle's sources again, and the coflow is sealed. It must complete. With `--control` the shuffle has 32 reducers."""

import os
import re
import struct
import sys
import time

from rig import Cluster, finish

WIDTH = 32 if "--control" in sys.argv else 34
with Cluster(7) as c:
    c.boot(
        lambda host, text: re.sub(
            r"(?m)^#? ?host_timeout_ms = .*", "host_timeout_ms = 15000", text
        )
    )
    index = struct.pack(">%dQ" % (WIDTH + 1), *range(0, 100 * WIDTH + 1, 100))
    sender = {
        "host": 1,
        "path": c.file("data", os.urandom(100 * WIDTH)),
        "index": c.file("index", index),
    }
    shuffle = {
        "senders": [sender],
        "receivers": [{"host": 2 + n % 2} for n in range(WIDTH)],
    }
    url = c.submit(0, {"open": True})[0]
    manifest = {
        "flows": [{"from": 4, "to": 5, "path": c.file("lone", b"lone")}],
        "shuffles": [shuffle],
    }
    assert c.call(0, "PUT", url + "/batches/0", manifest)[0] == 200
    time.sleep(5)
    assert c.call(0, "GET", url)[1]["flows_saved"] == WIDTH + 1
    c.kill(2)
    time.sleep(3)
    assert (
        c.call(0, "PUT", url + "/reroutes/1", {"receivers": [{"from": 5, "to": 6}]})[0]
        == 200
    )
    c.call(0, "POST", url + "/seal")
    status = c.call(0, "GET", url + "?wait_ms=45000", timeout=70)[1]
finish(
    status["state"] == "complete",
    "the coflow is %s with %d of %d flows saved %s"
    % (status["state"], status["flows_saved"], WIDTH + 1, status.get("failure", "")),
)
