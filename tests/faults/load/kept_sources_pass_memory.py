#!/usr/bin/env python3
# Needs a quiet machine
"""A source that names a saved flow takes four times the memory that it counts for.

Promise (docs/limits.md): a source counts for 1,536 bytes, and a host's sources take "512 MiB, and 640 MiB
with their flows". docs/operating.md: a daemon needs 1 GiB, or 1.25 GiB at several limits at once.

Steps: host 0 keeps 2.5 MB. One coflow sends it to host 1 in 250,000 flows of ten bytes.

Expected: the coflow is refused, or host 0 stays under 1.25 GiB.
Came: it is admitted, and host 0 passes 1.25 GiB.

--control sends the same extents of the file itself.
"""

import os
import time

from rig import Cluster, finish
from rigs.stress import CONTROL, deaths, mib

FLOWS = 250_000

with Cluster(3) as c:
    c.boot()
    path = c.file("map", os.urandom(10 * FLOWS))
    store = c.submit(0, {"open": True, "independent": True})[0]
    kept = c.call(0, "PUT", store + "/batches/0/files", {"paths": [path]})[1]["paths"][
        0
    ]
    extent = {"path": path if CONTROL else kept, "length": 10}
    flows = [
        {"from": 0, "to": 1, "extents": [dict(extent, offset=10 * n)]}
        for n in range(FLOWS)
    ]
    url, status, answer = c.submit(2, {"flows": flows})
    if status in (413, 429):
        finish(True, f"the submission got {answer}")
    end, state = time.time() + 60, "running"
    while (
        time.time() < end
        and state == "running"
        and not deaths(c)
        and mib(c, 0, "VmHWM") < 1500
    ):
        state = c.outcome(2, url, 1)
    if deaths(c):
        finish(False, deaths(c)[0])
    peak = mib(c, 0, "VmHWM")
    finish(peak < 1280, f"the coflow is {state}, and its sender's peak was {peak} MiB")
