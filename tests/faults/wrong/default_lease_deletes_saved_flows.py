#!/usr/bin/env python3
""" "Data that was confirmed as saved is deleted only when its owner or an operator asked for that."

A flow of an open coflow is saved and read. Its owner asked for no lease, and makes no call for the default lease (10
minutes, here 3 s). The coflow is released, and the saved flow is deleted.

With --control the coflow is sealed first, and so completes."""

import os
import sys
import time

from rig import Cluster, finish

with Cluster(3) as c:
    c.boot(lambda host, text: text.replace("\nlease_ms = 600000", "\nlease_ms = 3000"))
    data = os.urandom(100_000)
    url, _, _ = c.submit(0, {"open": True})
    c.call(
        0,
        "PUT",
        url + "/batches/0",
        {"flows": [{"from": 0, "to": 1, "path": c.file("a", data)}]},
    )
    assert c.call(1, "GET", url + "/flows/0/0") == (200, data)
    if "--control" in sys.argv:
        c.call(0, "POST", url + "/seal?wait_ms=5000")
    time.sleep(7)
    status, body = c.call(1, "GET", url + "/flows/0/0")
finish(
    body == data,
    "a saved flow that nobody released reads as "
    + ("its bytes" if status == 200 else body["code"]),
)
