#!/usr/bin/env python3
# Expected to fail
"""Promise (docs/limits.md): a source counts for 1,536 bytes and its name, and its flow for 320.

Host 0 keeps a file, and sends it to host 1 in 10,000 flows of ten bytes. Its memory should grow by no more than those
count for.

--control sends the same extents of the file itself.
"""

import os

from rig import MIB, Cluster, finish
from rigs.stress import CONTROL, mib

FLOWS = 10_000

with Cluster(3) as c:
    c.boot()
    path = c.file("map", os.urandom(10 * FLOWS))
    store = c.submit(0, {"open": True, "independent": True})[0]
    kept = c.call(0, "PUT", store + "/batches/0/files", {"paths": [path]})[1]["paths"]
    extent = {"path": path if CONTROL else kept[0], "length": 10}
    flows = [
        {"from": 0, "to": 1, "extents": [dict(extent, offset=10 * n)]}
        for n in range(FLOWS)
    ]
    before = mib(c, 0)
    url, status, answer = c.submit(2, {"flows": flows})
    assert status == 200, answer
    state = c.outcome(2, url, 60)
    each = (mib(c, 0, "VmHWM") - before) * MIB // FLOWS
counted = 1536 + len(extent["path"]) + 320
finish(
    state == "complete" and each <= counted,
    f"the coflow is {state}, and each source took {each} bytes and counts for {counted}",
)
