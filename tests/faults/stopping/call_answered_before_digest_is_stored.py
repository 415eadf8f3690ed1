#!/usr/bin/env python3
"""By docs/sources.md, an open file whose digest was taken during its call is sent "also after a restart of the sender".

Five times, a finished file that stays open is added as a batch, and its sender is killed as soon as the call is answered.
Each coflow must complete. With --control the kill comes 2 s later."""

import sys
import time

from rig import Cluster, finish

with Cluster(4) as c:
    c.boot()
    spill, ends = open(c.file("spill", b"finished"), "r+b"), []
    batch = {"flows": [{"from": 0, "to": 1, "path": spill.name}]}
    while len(ends) < 5 and set(ends) <= {"complete"}:
        time.sleep(1.5)
        url = c.submit(2, {"open": True})[0]
        status, body = c.call(2, "PUT", url + "/batches/0", batch)
        assert status == 200, body
        time.sleep(2 if "--control" in sys.argv else 0)
        c.kill(0)
        c.start(0)
        c.call(2, "POST", url + "/seal")
        ends.append(c.outcome(2, url, 90))
finish(set(ends) == {"complete"}, "the coflows are " + ", ".join(ends))
