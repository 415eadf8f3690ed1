#!/usr/bin/env python3
"""By docs/sources.md, "bytes outside the extents may change at any time, as in a spill file that is appended to or was preallocated." No fault.

A producer preallocates its spill file, keeps it open, and adds each finished MiB as a batch. No named byte changes. The coflow must complete, and
its sender must read at most ten times the file. With --control the file is not preallocated. A number gives the batches.
With --closed the producer closes the file before each call.
With --wide there are 30 batches of 100 flows of 512 KiB, and the host timeout is 20 s."""

import os
import sys
import time

from rig import MIB, Cluster, finish

COUNT = next((int(it) for it in sys.argv if it.isdigit()), 200)
WIDE = "--wide" in sys.argv
COUNT, FLOWS, SIZE = (30, 100, MIB // 2) if WIDE else (COUNT, 1, MIB)
TOTAL = COUNT * FLOWS * SIZE
with Cluster(3) as c:
    c.boot(
        lambda host, text: (
            text.replace("host_timeout_ms = 60000", "host_timeout_ms = 20000")
            if WIDE
            else text
        )
    )
    time.sleep(1.5)
    spill, url = (
        open(c.root + "/spill", "wb", buffering=0),
        c.submit(2, {"open": True})[0],
    )
    if "--control" not in sys.argv:
        os.posix_fallocate(spill.fileno(), 0, TOTAL)
    began, longest = time.time(), 0
    for n in range(COUNT):
        if spill.closed:
            spill = open(spill.name, "r+b", buffering=0)
        os.pwrite(spill.fileno(), os.urandom(SIZE) * FLOWS, n * FLOWS * SIZE)
        if "--closed" in sys.argv:
            spill.close()
            time.sleep(0.1)  # Checks that overlap are made once.
        flows = [
            {
                "from": 0,
                "to": 1,
                "extents": [
                    {
                        "path": spill.name,
                        "offset": (n * FLOWS + i) * SIZE,
                        "length": SIZE,
                    }
                ],
            }
            for i in range(FLOWS)
        ]
        called = time.time()
        status, body = c.call(2, "PUT", url + "/batches/%d" % n, {"flows": flows})
        longest = max(longest, time.time() - called)
        if status != 200:
            break
    c.call(2, "POST", url + "/seal")
    end = c.outcome(2, url, 90)
    with open("/proc/%d/io" % c.daemons[0].pid) as counts:
        times = int(counts.readline().split()[1]) / TOTAL
finish(
    end == "complete" and times < 10,
    "%d batches are %s after %.0f s, the longest call took %.2f s, and the sender read the file %.0f times"
    % (n + 1, end, time.time() - began, longest, times),
)
