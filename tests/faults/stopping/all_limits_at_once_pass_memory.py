#!/usr/bin/env python3
"""docs/operating.md: "Allow 1 GiB" of memory.

No fault, and default limits. Host 1 has stalled readers, and takes coflows of many extents until it refuses one. It is then sent large
manifests, which it may refuse too. No daemon may pass 1 GiB. With `--control` it gets no extents."""

import json
import sys
from concurrent.futures import ThreadPoolExecutor

from rig import MIB, Cluster, finish


def encoded(flows):
    return json.dumps({"flows": flows}, separators=(",", ":")).encode()


def peak():
    lines = [open("/proc/%d/status" % it.pid).read() for it in c.daemons.values()]
    return max(int(text.split("VmHWM:")[1].split()[0]) << 10 for text in lines)


with Cluster(2) as c, ThreadPoolExecutor(2) as pool:
    c.boot(
        lambda host, text: text.replace(
            "call_timeout_ms = 20000", "call_timeout_ms = 200000"
        )
    )
    flow = {"from": 0, "to": 1, "path": c.file("a", bytes(64 * MIB))}
    url = c.submit(1, {"flows": [flow]})[0]
    assert c.outcome(1, url, 60) == "complete"
    readers = [c.request(1, "GET", url + "/flows/0/0") for _ in range(200)]
    assert {it.status for it in readers} == {200}
    extents = [
        {"path": "tagflow:filler", "offset": 8 * it, "length": 1} for it in range(5000)
    ]
    body = encoded([{"from": 1, "to": 0, "extents": extents}] * 100)
    for _ in range(0 if "--control" in sys.argv else 20):
        if c.submit(1, body, timeout=300)[1] != 200:
            break
    large = encoded([{"from": 1, "to": 0, "path": c.root + "/a"}] * 500_000)
    list(pool.map(lambda _: c.submit(1, large, timeout=300), range(2)))
    most = peak()
finish(most <= 1024 * MIB, "a daemon took %d MiB" % (most // MIB))
