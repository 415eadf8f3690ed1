#!/usr/bin/env python3
"""A closed file "is read once, however new it is", and one with a writer twice.

A producer appends 1 MiB to its spill file, closes it, and adds that extent as a batch, 200 times. No byte that was named ever changes. The sender must
read at most five times what it sends. With `--open` the producer keeps the file open. With `--control` each batch has a file of its own. A number sets the batches."""

import sys
import time

from rig import MIB, Cluster, finish

COUNT = next((int(word) for word in sys.argv[1:] if word.isdigit()), 200)
with Cluster(3) as c:
    c.boot()
    time.sleep(1)
    url, began = c.submit(0, {"open": True})[0], time.time()
    kept = open(c.root + "/spill-0", "ab") if "--open" in sys.argv else None
    for number in range(COUNT):
        path = c.root + "/spill-%d" % (number if "--control" in sys.argv else 0)
        with open(path, "ab") as out:
            extent = {"path": path, "offset": out.tell(), "length": MIB}
            out.write(bytes([number % 256]) * MIB)
        status, body = c.call(
            0,
            "PUT",
            url + "/batches/%d" % number,
            {"flows": [{"from": 0, "to": 1, "extents": [extent]}]},
        )
        assert status == 200, body
        time.sleep(0.02)
    c.call(0, "POST", url + "/seal")
    end, took = c.outcome(0, url, 60), time.time() - began
    read = int(open("/proc/%d/io" % c.daemons[0].pid).read().split()[1]) // MIB
finish(
    end == "complete" and read <= 5 * COUNT,
    "%s after %.1f s, and the sender read %d MiB to send %d" % (end, took, read, COUNT),
)
