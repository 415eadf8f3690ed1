#!/usr/bin/env python3
"""An unchanged source fails no coflow. A spill file stays open throughout.
Its batch is saved and read. The sender then comes back
with an empty disk, and the coflow is sealed. It must complete. With `--control` the sender keeps its disk."""

import os
import re
import shutil
import sys
import time

from rig import MIB, Cluster, finish

with Cluster(4) as c:
    c.boot(
        lambda host, text: re.sub(
            r"(?m)^#? ?host_timeout_ms = .*", "host_timeout_ms = 15000", text
        )
    )
    data = os.urandom(MIB)
    path = c.file("spill", data)
    with open(path, "ab"):
        url = c.submit(0, {"open": True})[0]
        flow = {
            "from": 1,
            "to": 2,
            "extents": [{"path": path, "offset": 0, "length": MIB}],
        }
        assert c.call(0, "PUT", url + "/batches/0", {"flows": [flow]})[0] == 200
        assert c.call(2, "GET", url + "/flows/0/0")[1] == data
        time.sleep(3)
        c.kill(1)
        if "--control" not in sys.argv:
            shutil.rmtree(c.home(1) + "/data")
        c.start(1)
        time.sleep(8)
        c.call(0, "POST", url + "/seal")
        status = c.call(0, "GET", url + "?wait_ms=30000")[1]
failure = status.get("failure") or {}
finish(
    status["state"] == "complete",
    "the coflow is %s with %d of 1 flows saved %s"
    % (status["state"], status["flows_saved"], failure.get("code", "")),
)
