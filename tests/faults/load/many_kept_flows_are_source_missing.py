#!/usr/bin/env python3
# Needs a quiet machine
"""A stage that sends many saved flows from a host that does not hold them fails with `source_missing`.

Promise (docs/batches.md): "Any host can send it. One that does not hold it first fetches it ... A flow that
has gone is `source_missing`". The brief: a stage has up to 40,000 flows.

Steps: host 0 keeps 40,000 files of 100 bytes, and answers that all are synced. A coflow sends each of them
from host 2 to host 1. There is no fault, and every setting is the default.

Expected: the 4 MB stage completes.
Came: after 60 s it fails with no flow saved: `source "tagflow:flow/..." was not saved within 60s, and is not late`.

--control sends them from host 0.
"""

import os
import time

from rig import Cluster, finish
from rigs.stress import CONTROL

with Cluster(3) as c:
    c.boot()
    store = c.submit(0, {"open": True, "independent": True})[0]
    files = {"paths": [c.file("block", os.urandom(100))] * 40_000}
    paths = c.call(0, "PUT", store + "/batches/0/files", files)[1]["paths"]
    began, sender = time.time(), 0 if CONTROL else 2
    url = c.submit(
        0, {"flows": [{"from": sender, "to": 1, "path": it} for it in paths]}
    )[0]
    state = c.outcome(0, url, 150)
    status = c.call(0, "GET", url)[1]
    finish(
        state == "complete",
        f"{state} after {time.time() - began:.0f} s, with {status.get('flows_saved')} flows saved: {status.get('failure')}",
    )
