#!/usr/bin/env python3
# Needs a quiet machine
"""While each batch goes to a single host, lower batch numbers move first.

No fault at all. An open coflow gets batch 2, of 600 flows, and then batch 1, of one flow of 1 MiB, all from host 0 to host 1.
Batch 1 should be readable at once. With `--control` batch 2 has the same bytes in 400 flows.
"""

import os
import sys
import time

from rig import MIB, Cluster, finish

flows = 400 if "--control" in sys.argv else 600

with Cluster(3) as cluster:
    cluster.boot(lambda host, text: text.replace("gbps = 1.0", "gbps = 0.1"))
    data = os.urandom(MIB)
    path = cluster.file("a", data)
    flow = lambda size: {
        "from": 0,
        "to": 1,
        "extents": [{"path": path, "offset": 0, "length": size}],
    }
    url = cluster.submit(0, {"open": True})[0]
    assert (
        cluster.call(
            0, "PUT", url + "/batches/2", {"flows": [flow(300 * MIB // flows)] * flows}
        )[0]
        < 300
    )
    time.sleep(0.5)
    began = time.monotonic()
    assert cluster.call(0, "PUT", url + "/batches/1", {"flows": [flow(MIB)]})[0] < 300
    assert cluster.call(1, "GET", url + "/flows/1/0")[1] == data
    took = time.monotonic() - began
    finish(
        took < 3,
        "batch 1, which is 0.08 s of the link, could be read after %.1f s behind %d flows of batch 2"
        % (took, flows),
    )
