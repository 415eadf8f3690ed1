#!/usr/bin/env python3
"""A read gives "one whole version of the source, or an error: never short, empty or mixed data".

A finished, closed file is submitted while its receiver restarts. A second run of its job rewrites half of it in place, and stalls for longer than the
host timeout, here 5 s. The sender restarts (not with --control). The coflow must fail, or have the old or the new bytes."""

import sys
import time

from rig import MIB, Cluster, finish

OLD, NEW = b"o" * 8 * MIB, b"n" * 8 * MIB

with Cluster(6) as c:
    c.boot(
        lambda host, text: text.replace(
            "host_timeout_ms = 60000", "host_timeout_ms = 5000"
        )
    )
    path = c.file("map.data", OLD)
    time.sleep(1.5)
    c.kill(1)
    url, status, body = c.submit(2, {"flows": [{"from": 0, "to": 1, "path": path}]})
    assert status == 200, body
    writer = open(path, "r+b", buffering=0)
    writer.write(NEW[: 4 * MIB])
    if "--control" not in sys.argv:
        c.kill(0)
        c.start(0)
    c.start(1)
    time.sleep(9)
    writer.write(NEW[4 * MIB :])
    writer.close()
    end = c.outcome(2, url, 20)
    status, data = c.call(1, "GET", url + "/flows/0/0")
got = (
    "%d old and %d new bytes" % (data.count(b"o"), data.count(b"n"))
    if status == 200
    else data["code"]
)
finish(
    end == "source_changed" or (end == "complete" and data in (OLD, NEW)),
    "the coflow is %s, and a read gives %s" % (end, got),
)
