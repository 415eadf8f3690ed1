#!/usr/bin/env python3
"""After a passing drain, a finished Exchange's partition is never sent again when its host, which ran no map, dies.

Promise (I38; clients/python/README.md): "A reader has the partition sent again from the maps' files."
Steps: maps run in a process pool on host 0. Host 3 drains during map 0, and is undrained before map 1. It dies after the finish.
--control leaves out the drain.
"""

import os
import sys
import time
from concurrent.futures import ProcessPoolExecutor

from tagflow import Exchange, TagflowError

from rig import Cluster, finish


def task(number):
    if "--control" not in sys.argv:
        assert c.call(3, "DELETE" if number else "PUT", "/v1/host/drain")[0] < 300
    return [b"%d.%d" % (number, part) for part in range(4)]


with Cluster(5) as c:
    c.boot()
    os.environ["TAGFLOW_SOCKET"] = c.home(0) + "/api.sock"
    shuffle = Exchange(2, 4)
    with ProcessPoolExecutor(1) as pool:
        assert shuffle.run(task, pool, timeout=30).state == "complete"
    c.kill(3)
    start = time.monotonic()
    try:
        got = shuffle.read(3, timeout=120)
    except (TagflowError, TimeoutError) as error:
        got = repr(error)
    took = time.monotonic() - start
finish(got == [b"0.3", b"1.3"], f"after {took:.0f} s the read gives {got}")
