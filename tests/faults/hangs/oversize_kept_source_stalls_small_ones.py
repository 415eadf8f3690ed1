#!/usr/bin/env python3
"""A source that can never fit on its sender keeps taking the room, and stalls other coflows' sources that fit.

Promise (A9): a huge coflow cannot block small ones. batches.md: "Sources that are short of room take turns".

Steps: host 3 has 50 MB. One coflow has it join 15 kept flows of 4 MiB, which can never fit. Two seconds later another
has it join three. No fault, and default times.

Expected: the small one completes in seconds. Came: it waits for 10 s, and mostly for over a host timeout.

With --control there is no large one.
"""

import os
import sys
import time

from rig import MIB, Cluster, finish
from streams import Stream

SMALL = "[storage]\nmax_bytes = 50000000"
with Cluster(6) as c:
    c.boot(lambda host, text: text.replace("[storage]", SMALL) if host == 3 else text)
    files = {"paths": [c.file("a", os.urandom(4 * MIB))] * 18}
    paths = Stream(c).call("PUT", "/batches/0/files", files, host=1)["paths"]

    def send(paths):
        extents = [{"path": it, "offset": 0} for it in paths]
        return c.submit(0, {"flows": [{"from": 3, "to": 5, "extents": extents}]})[0]

    if "--control" not in sys.argv:
        send(paths[:15])
    time.sleep(2)
    began = time.time()
    end = c.outcome(0, send(paths[15:]), 140)
    took = time.time() - began
finish(end == "complete" and took < 8, f"the small coflow is {end} after {took:.0f} s")
