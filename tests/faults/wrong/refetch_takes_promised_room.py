#!/usr/bin/env python3
# Mechanism: the store's files
"""A flow that is fetched again takes no room that another coflow was promised, and is served if it fits.

A receiver has 32 declared flows of 1 MiB of a complete coflow, and has promised 16 MiB to another. It returns without its
segments, and with `max_bytes` of 32 MiB. Some lost flows must be served and the rest be `unavailable`, and the other coflow
must complete. Once that is released and the cap raised, all must be served. `--control` keeps the room.
"""

import glob
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from rig import MIB, Cluster, finish

with Cluster(3) as c, ThreadPoolExecutor(32) as pool:
    c.boot()
    config = c.home(0) + "/tagflow.toml"
    roomy, data = open(config).read(), [os.urandom(MIB) for _ in range(32)]
    paths = [c.file(str(n), it) for n, it in enumerate(data)]
    flows = [{"from": 1, "to": 0, "path": path, "bytes": MIB} for path in paths]
    url = c.submit(1, {"flows": flows})[0]
    assert c.outcome(1, url, 30) == "complete"
    late = {"from": 1, "to": 0, "path": c.root + "/late", "bytes": 16 * MIB}
    other = c.submit(1, {"flows": [late | {"late": True}]})[0]

    def read(n):
        body = c.call(0, "GET", f"{url}/flows/0/{n}")[1]
        return body["code"] if isinstance(body, dict) else body == data[n]

    def start_with(text):
        with open(config, "w") as out:
            out.write(text)
        c.start(0)

    c.stop(0)
    for path in glob.glob(c.home(0) + "/data/segment-[0-9]*"):
        os.unlink(path)
    cap = (128 if "--control" in sys.argv else 32) * MIB
    start_with(roomy.replace('dir = "data"', f'dir = "data"\nmax_bytes = {cap}'))
    time.sleep(2)
    short = list(pool.map(read, range(32)))
    os.rename(c.file("next", os.urandom(16 * MIB)), late["path"])
    c.call(1, "POST", other + "/ready")
    end = c.outcome(1, other, 30)
    c.stop(0)
    start_with(roomy)
    ample = set(pool.map(read, range(32)))
finish(
    end == "complete"
    and short.count(True) >= 12
    and set(short) <= {True, "unavailable"}
    and ample == {True},
    f"{short.count(True)} of 32 are served, all giving {set(short)}; the other coflow is {end}; with room they give {ample}",
)
