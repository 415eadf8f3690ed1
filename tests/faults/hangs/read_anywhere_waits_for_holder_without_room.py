#!/usr/bin/env python3
# Expected to fail
"""A read of a flow that its receiver has no room to fetch again gives `unavailable` after 10 s, with the cause.
With `anywhere=true` it must end too.

Host 1 saves a flow of 40 MB, and returns with an empty disk that is capped at 16 MiB. The source is intact.
The flow is read at host 1, and at host 2 with `anywhere=true`. The host timeout is 8 s.
At 2b4d0621 the second read gets no answer in 60 s. `--control` leaves the disk its size. It is the soak's seed 1020039097.
"""

import os
import shutil
import sys
from concurrent.futures import ThreadPoolExecutor

from pool import limits
from rig import MIB, Cluster, finish

with Cluster(6) as c:
    c.boot(limits(host_timeout_ms=8000))
    data = os.urandom(40_000_000)
    url = c.submit(0, {"flows": [{"from": 0, "to": 1, "path": c.file("a", data)}]})[0]
    assert c.outcome(0, url, 30) == "complete"
    c.kill(1)
    shutil.rmtree(c.home(1) + "/data")
    if "--control" not in sys.argv:
        path = c.home(1) + "/tagflow.toml"
        capped = 'dir = "data"\nmax_bytes = %d' % (16 * MIB)
        text = open(path).read().replace('dir = "data"', capped)
        open(path, "w").write(text)
    c.start(1)

    def read(host, query):
        body = c.call(host, "GET", url + "/flows/0/0" + query, timeout=60)[1]
        return "ok" if body == data else body["code"]

    with ThreadPoolExecutor() as pool:
        reads = list(pool.map(read, (1, 2), ("", "?anywhere=true")))
finish(
    set(reads) <= {"ok", "unavailable", "no_space"},
    "the read at the receiver gives %r, and the one anywhere %r" % tuple(reads),
)
