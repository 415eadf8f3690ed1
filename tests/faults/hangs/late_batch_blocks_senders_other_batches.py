#!/usr/bin/env python3
"""After a sender's restart, one batch with a late source keeps all its other batches from being saved.

Promise (batches.md): "In an independent coflow, each batch is saved, fails or is withdrawn on its own", and a keep
answers "once all are synced". P4: progress within a bounded wait.

Steps: batch 0 has host 1 send one file to two hosts, and a late source. Host 1 restarts (a reroute of the sender does
the same, with no fault). Host 1 is then asked to keep a file of five bytes as batch 1. The host timeout is 10 s.

Expected: the call is answered at once.
Came: no answer in 40 s, though the flow is synced. The batch is saved only when batch 0's late source appears.

With --control host 1 does not restart.
"""

import os
import sys
import time

from rig import Cluster, finish
from streams import Stream

with Cluster(4) as c:
    c.boot(
        lambda _, text: text.replace(
            "host_timeout_ms = 60000", "host_timeout_ms = 10000"
        )
    )
    s, shared, late = Stream(c), c.file("shared", b"shared"), c.root + "/late"
    flows = [{"from": 1, "to": to, "path": shared} for to in (2, 3)]
    s.call(
        "PUT",
        "/batches/0",
        {"flows": [*flows, {"from": 1, "to": 2, "path": late, "late": True}]},
    )
    if "--control" not in sys.argv:
        c.kill(1)
        c.start(1)
    time.sleep(3)
    body = {"paths": [c.file("a", b"hello")]}
    status, answer = c.call(1, "PUT", s.url + "/batches/1/files", body, timeout=40)
    os.rename(c.file("t", b"t"), late)
    fate = s.fate(1)
finish(
    status == 200,
    f"the keep gave {answer}; once the other batch's source had appeared it was {fate}",
)
