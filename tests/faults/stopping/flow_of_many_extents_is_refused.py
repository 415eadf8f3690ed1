#!/usr/bin/env python3
"""docs/guarantees.md at c847ee3, Size limits: a batch may have 64 MiB, and expand to 256 MiB. Anything within the limits is taken.

No fault. One flow has 700,000 extents: a body of 55 MB, which expands to 75 MB. `limits.max_host_flows` is ten times its default. The flow must
be taken, complete and be read back. With `--control` it has 500,000."""

import os
import sys

from rig import Cluster, finish

COUNT = 500_000 if "--control" in sys.argv else 700_000

with Cluster(2) as c:
    c.boot(
        lambda host, text: text.replace(
            "max_host_flows = 2000000", "max_host_flows = 20000000"
        )
    )
    assert "max_host_flows = 20000000" in open(c.home(0) + "/tagflow.toml").read()
    data = os.urandom(100)
    path = c.file("a", data)
    extents = [{"path": path, "offset": it % 100, "length": 1} for it in range(COUNT)]
    url, status, body = c.submit(
        0, {"flows": [{"from": 1, "to": 0, "extents": extents}]}
    )
    if status != 200:
        finish(False, "%d %s" % (status, body))
    state = c.outcome(0, url, 120)
    same = c.call(0, "GET", url + "/flows/0/0")[1] == data * (COUNT // 100)
finish(
    state == "complete" and same,
    "the flow is %s, with the right bytes: %s" % (state, same),
)
