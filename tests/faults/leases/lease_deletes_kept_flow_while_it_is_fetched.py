#!/usr/bin/env python3
"""A kept flow's lease lapses, and deletes it, while another host is fetching it as a source.

Promise (batches.md): "Any host can send it. One that does not hold it first fetches it", and "The source holds the
flow's lease while it is being sent, but not while it waits" (for a flow that is not saved yet).

Steps: host 0 keeps 30 MiB in an open independent coflow with a lease of 3 s. Another coflow has host 1 send that saved
flow to host 2, and its owner waits for the verdict. Links have 20 Mbit/s, so the fetch outlasts the lease. No fault.

Expected: the second coflow completes.
Came: the first is released in mid-transfer, with the only copy, and the second fails with `source_missing`.

With --control the first coflow is sealed beforehand. The same fetch then holds the lease.
"""

import os
import re
import sys

from rig import MIB, Cluster, finish
from streams import Stream

with Cluster(3) as c:
    c.boot(lambda _, text: re.sub(r"(?m)^gbps = .*", "gbps = 0.02", text))
    data = os.urandom(30 * MIB)
    s = Stream(c, lease_ms=3000)
    path = s.call("PUT", "/batches/0/bytes", data)["paths"][0]
    if "--control" in sys.argv:
        assert s.finish() == "complete"
    url = c.submit(0, {"flows": [{"from": 1, "to": 2, "path": path}]})[0]
    status = c.call(0, "GET", url + "?wait_ms=90000", timeout=100)[1]
    got = c.check(2, url, data)
finish(
    got == "ok",
    f"the coflow that sends the kept flow on is {status['state']}: {status.get('failure')}",
)
