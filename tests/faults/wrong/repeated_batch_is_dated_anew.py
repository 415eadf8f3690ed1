#!/usr/bin/env python3
"""A read gives "one whole version of the source, or an error", and "every call is safe to repeat, at the same host or another".

A finished, closed file is added as a batch while its sender restarts, and the call is answered. A second run of its job rewrites half of it in place. The steward
dies, and the owner repeats its batch at another host. The sender returns, and the rewrite ends 4 s later. The coflow must fail, or have the old bytes.
With --control the batch is not repeated."""

import sys
import time

from rig import MIB, Cluster, finish
from rigs.absence import Call, await_answer

OLD, NEW = b"o" * 2 * MIB, b"n" * 2 * MIB
with Cluster(6) as c:
    c.boot()
    batch = {"flows": [{"from": 0, "to": 1, "path": (path := c.file("map.data", OLD))}]}
    time.sleep(1.5)
    url, status, body = c.submit(2, {"open": True})
    c.kill(0)
    await_answer(c, Call(c, batch, url=url))
    time.sleep(0.5)
    writer = open(path, "r+b", buffering=0)
    writer.write(NEW[:MIB])
    time.sleep(0.5)
    c.kill(2)
    if "--control" not in sys.argv:
        assert c.call(3, "PUT", url + "/batches/0", batch)[0] == 200
    assert c.call(3, "POST", url + "/seal")[0] == 200
    c.start(0)
    time.sleep(4)
    writer.write(NEW[MIB:])
    writer.close()
    end = c.outcome(3, url, 20)
    status, data = c.call(1, "GET", url + "/flows/0/0")
got = (
    "%d old and %d new bytes" % (data.count(b"o"), data.count(b"n"))
    if status == 200
    else data["code"]
)
finish(
    end == "source_changed" or (end == "complete" and data == OLD),
    "the coflow is %s, and a read gives %s" % (end, got),
)
