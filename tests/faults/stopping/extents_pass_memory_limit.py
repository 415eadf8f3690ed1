#!/usr/bin/env python3
"""docs/operating.md: "Allow 1 GiB" of memory. CHANGELOG.md, 0.4.0: manifests are refused "so that a daemon stays within its memory".

No fault, and default limits. One client at host 1 submits, one at a time, coflows of 100 flows of 5,000 extents that host 1 sends, until one
is refused. No daemon may pass 1 GiB. With `--control` the client stops after six coflows."""

import json
import sys

from rig import MIB, Cluster, finish

MOST = 6 if "--control" in sys.argv else 20


def peak():
    lines = [open("/proc/%d/status" % it.pid).read() for it in c.daemons.values()]
    return max(int(text.split("VmHWM:")[1].split()[0]) << 10 for text in lines)


with Cluster(2) as c:
    c.boot()
    extents = [
        {"path": "tagflow:filler", "offset": 8 * it, "length": 1} for it in range(5000)
    ]
    body = json.dumps(
        {"flows": [{"from": 1, "to": 0, "extents": extents}] * 100},
        separators=(",", ":"),
    ).encode()
    taken = 0
    while taken < MOST and peak() <= 1400 * MIB and c.submit(1, body)[1] == 200:
        taken += 1
    most = peak()
finish(
    most <= 1024 * MIB, "the daemon took %d coflows and %d MiB" % (taken, most // MIB)
)
