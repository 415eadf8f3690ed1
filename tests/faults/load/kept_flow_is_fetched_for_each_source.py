#!/usr/bin/env python3
# Needs a quiet machine
"""A host fetches a saved flow anew for each source that names it, so a stage of 20 MB moves 4 GB.

Promise (docs/batches.md): "Any host can send it. One that does not hold it first fetches it, and needs room
for the whole source."

Steps: host 0 keeps a map's output of 20 MB. Host 2 has room for 500 MB. A coflow sends the output from host 2
to host 1, in 200 flows of 100 kB. There is no fault.

Expected: it completes, and host 2 receives about 20 MB.
Came: the submission answers `unavailable` after 20 s. Host 2 fetches, syncs and deletes 4,000 MB before it ends.

--control sends the same 200 extents in one flow.
"""

import os
import time

from rig import Cluster, finish
from rigs.stress import CONTROL

with Cluster(3) as c:
    c.boot(
        lambda _, text: text.replace(
            "[storage]\n", "[storage]\nmax_bytes = 500000000\n"
        )
    )
    store = c.submit(0, {"open": True, "independent": True})[0]
    files = {"paths": [c.file("map", os.urandom(20_000_000))]}
    path = c.call(0, "PUT", store + "/batches/0/files", files)[1]["paths"][0]
    extents = [
        {"path": path, "offset": n * 100_000, "length": 100_000} for n in range(200)
    ]
    sources = [extents] if CONTROL else [[it] for it in extents]
    manifest = {"flows": [{"from": 2, "to": 1, "extents": it} for it in sources]}
    began = time.time()
    url, status, answer = c.submit(0, manifest)
    while status == 503 and time.time() < began + 85:
        status, answer = c.call(0, "PUT", url, manifest)
    if status == 200:
        c.outcome(0, url, max(1, int(began + 100 - time.time())))
        answer = c.call(0, "GET", url)[1]
    state = answer.get("failure") or answer.get("state") or answer
    received = c.call(2, "GET", "/v1/host")[1]["counters"]["bytes_received"] // 10**6
    finish(
        state == "complete" and received < 200,
        f"after {time.time() - began:.0f} s host 2 has received {received} MB, and the stage of 20 MB is: {state}",
    )
