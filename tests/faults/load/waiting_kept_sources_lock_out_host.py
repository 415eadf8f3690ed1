#!/usr/bin/env python3
# Needs a quiet machine
"""Late sources that name saved flows use up `max_calls`, so their sender refuses every call.

Promise (docs/limits.md): "a host has at most about 300,000 sources", and `max_calls` counts calls in
progress. docs/batches.md: a flow that is not saved yet is awaited "as a `late` source for as long as it takes".

Steps: host 0 has a complete coflow, and an open one with one late flow. A third coflow has 110,000 late
sources on host 0 that name that flow. It is admitted. No client has a call in progress from then on.

Expected: the submission is refused, or host 0 goes on answering.
Came: host 0 answers `overloaded` to every read, status, seal, cancel and submission, while it is idle.

--control has the same number of late files.
"""

import time

from rig import Cluster, finish
from rigs.stress import CONTROL

with Cluster(3) as c:
    c.boot()
    saved, data = c.save(1, 0, 1000)
    late = {"from": 0, "to": 0, "path": c.root + "/late", "late": True}
    first = c.submit(0, {"flows": [late]})[0]
    path = late["path"] if CONTROL else "tagflow:flow/%s/0/0" % first.rsplit("/", 1)[1]
    flows = [{"from": 0, "to": 1, "path": path, "late": True}] * 110_000
    url, status, answer = c.submit(1, {"flows": flows})
    if status != 200:
        finish(status in (413, 429), f"the submission got {answer}")
    time.sleep(15)
    for _ in range(10):
        codes = [
            c.check(0, saved, data),
            c.outcome(0, saved, 0),
            c.submit(0, {"open": True})[2].get("code", "ok"),
        ]
        if "overloaded" not in codes:
            break
        time.sleep(2)
    finish(
        codes == ["ok", "complete", "ok"],
        f"another coflow's read and status, and a submission, gave {codes}",
    )
