#!/usr/bin/env python3
"""`ready` answers before a late source has its sum, so an append outside its extent then fails the coflow.

Promise (docs/sources.md): "Leave each alone until a `ready` that began after its rename has answered 204".
"Bytes outside the extents may change at any time, as in a spill file that is appended to."

Steps, with no fault: a spill file with a run of 20 MB is renamed into place, and `ready` answers 204. The producer then
opens the file and appends its next run.

Expected: `complete`. Came: `source_changed`. With --control the producer waits a second before it appends.
"""

import os
import sys
import time

from rig import Cluster, finish

data, ends = os.urandom(20_000_000), []
with Cluster(3) as c:
    c.boot(lambda _, text: text.replace("gbps = 1.0", "gbps = 0.1"))
    for name in "abc":
        path = f"{c.root}/{name}"
        extents = [{"path": path, "offset": 0, "length": len(data)}]
        flows = [{"from": 0, "to": 1, "extents": extents, "late": True}]
        url, status, answer = c.submit(2, {"flows": flows, "await_senders": True})
        assert status == 200, answer
        os.rename(c.file("temporary", data), path)
        assert c.call(0, "POST", url + "/ready")[0] == 204
        if "--control" in sys.argv:
            time.sleep(1)
        with open(path, "ab") as spill:
            spill.write(b"the next run")
        ends.append((c.outcome(2, url, 30), c.check(1, url, data)))
finish(set(ends) == {("complete", "ok")}, f"appended to after ready: {ends}")
