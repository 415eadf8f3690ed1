#!/usr/bin/env python3
"""A late source that names a flow which is yet to be kept fails at once.

Promise (batches.md): "A flow that is not saved yet is awaited for the host timeout, or as a `late` source for as long
as it takes." api.md: `late` means "The source does not exist yet."

Steps: a coflow names `tagflow:flow/ID/0/0` of an open independent coflow as a late source. A second later the producer
hands over batch 0. No fault. A keep adds its batch only when the bytes are there, so no other order is possible for it.

Expected: the coflow completes.
Came: `source_missing`.

With --control the bytes are handed over first.
"""

import sys
import time

from rig import Cluster, finish
from streams import Stream

with Cluster(3) as c:
    c.boot()
    s = Stream(c)
    if "--control" in sys.argv:
        s.call("PUT", "/batches/0/bytes", b"hello")
    flow = {
        "from": 0,
        "to": 1,
        "path": f"tagflow:flow/{s.url.split('/')[-1]}/0/0",
        "late": True,
    }
    url, status, body = c.submit(0, {"flows": [flow]})
    time.sleep(1)
    assert s.call("PUT", "/batches/0/bytes", b"hello")["paths"] == [flow["path"]]
    got = c.outcome(0, url, 20) if status == 200 else body["code"]
finish(got == "complete", f"the coflow with the late source gave {got}")
