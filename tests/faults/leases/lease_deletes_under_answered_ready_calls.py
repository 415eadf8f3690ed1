#!/usr/bin/env python3
"""docs/leases.md: a lease never deletes a flow sooner than it was set to, counted from the last call that was answered.

The owner renames a late source into place every 0.3 s for three times its lease, and makes no call but `ready`, at a host that
only sends. The coflow must complete. With --control the owner also asks for the status each time.
"""

import os
import sys
import time

from rig import Cluster, finish

with Cluster(6) as c:
    c.boot()
    paths = [c.file(f"part{it}.tmp", b"x")[:-4] for it in range(30)]
    flows = [{"from": 3, "to": 4, "path": it, "late": True} for it in paths]
    url, status, answer = c.submit(0, {"flows": flows, "lease_ms": 3000})
    assert status == 200, answer
    for path in paths:
        os.rename(path + ".tmp", path)
        assert c.call(3, "POST", url + "/ready")[0] == 204
        if "--control" in sys.argv:
            c.call(3, "GET", url)
        time.sleep(0.3)
    verdict, read = c.outcome(0, url, 10), c.check(4, url, b"x")
finish(
    read == "ok", f"the coflow is {verdict}, and a read of its first flow gives {read}"
)
