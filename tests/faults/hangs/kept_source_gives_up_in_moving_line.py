#!/usr/bin/env python3
"""A kept source that fits fails with `no_space`, although the line that it waits in moves twice in each host timeout.

Promise (P4, A6): every admitted coflow makes progress. batches.md: "Sources that are short of room take turns".

Steps: host 3 has 50 MB. Seven coflows each have it join seven kept flows of 4 MiB, so one fits at a time. The receiver's
link takes one in about half the host timeout. No fault. With --default the times are the defaults, and it takes 4 minutes.

Expected: all complete in turn. Came: one fails with `no_space`.

With --control the receiver's link is fast.
"""

import os
import re
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from rig import MIB, Cluster, finish
from streams import Stream

TIMEOUT_MS = 60000 if "--default" in sys.argv else 6000


def edit(host, text):
    text = text.replace("host_timeout_ms = 60000", f"host_timeout_ms = {TIMEOUT_MS}")
    if host == 3:
        text = text.replace("[storage]", "[storage]\nmax_bytes = 50000000")
    if host == 5 and "--control" not in sys.argv:
        text = re.sub(r"(?m)^gbps = .*", f"gbps = {450 / TIMEOUT_MS}", text)
    return text


with Cluster(6) as c:
    c.boot(edit)
    files = {"paths": [c.file("a", os.urandom(4 * MIB))] * 49}
    paths = Stream(c).call("PUT", "/batches/0/files", files, host=1)["paths"]
    began = time.time()

    def send(at):
        extents = [{"path": it, "offset": 0} for it in paths[at : at + 7]]
        url = c.submit(0, {"flows": [{"from": 3, "to": 5, "extents": extents}]})[0]
        end = c.outcome(0, url, 400)
        return round(time.time() - began), end

    ends = sorted(ThreadPoolExecutor(7).map(send, range(0, 49, 7)))
finish(all(end == "complete" for _, end in ends), f"seconds and verdicts: {ends}")
