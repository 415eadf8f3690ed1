#!/usr/bin/env python3
"""docs/sources.md: after a call that ends `unavailable`, "repeat it or release the coflow before you write".

A whole submission with `await_senders` names a dead sender. Its owner gives up, and releases the ID. Five of six keepers are up, so that must
be answered. `--control` adds the same flow to an open coflow.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from rig import Cluster, finish

with Cluster(6) as c, ThreadPoolExecutor() as pool:
    c.boot()
    time.sleep(1)
    c.kill(0)
    url = "/v1/coflows/" + c.call(2, "POST", "/v1/ids")[1]["id"]
    manifest = {"flows": [{"from": 0, "to": 1, "path": c.file("a", b"bytes")}]}
    if "--control" in sys.argv:
        c.call(2, "PUT", url, {"open": True, "await_senders": True})
        pool.submit(c.call, 2, "PUT", url + "/batches/0", manifest)
    else:
        pool.submit(c.call, 2, "PUT", url, manifest | {"await_senders": True})
    time.sleep(3)
    began = time.time()
    status, body = c.call(2, "DELETE", url)
    seconds = time.time() - began
finish(
    status != 503,
    f"the release answers {status} after {seconds:.0f} s: {body.get('message', '')}",
)
