#!/usr/bin/env python3
"""A kept flow whose fetch takes longer than the host timeout fails its coflow: it "was not saved", though it was.

Promise (batches.md): "Any host can send it. One that does not hold it first fetches it". Only "a flow that is not
saved yet is awaited for the host timeout", and only "a flow that has gone is `source_missing`".

Steps: host 0 keeps 30 MiB in an open independent coflow. Host 1 is to send it to host 2. Links have 20 Mbit/s and the
host timeout is 8 s, as with a large flow or a busy link at the defaults. No fault.

Expected: the coflow completes.
Came: it fails with `source_missing`, "was not saved within 8s", while the bytes are moving at full rate.

With --control the first coflow is sealed beforehand.
"""

import os
import re
import sys

from rig import MIB, Cluster, finish
from streams import Stream


def edit(_, text):
    text = re.sub(r"(?m)^gbps = .*", "gbps = 0.02", text)
    return text.replace("host_timeout_ms = 60000", "host_timeout_ms = 8000")


with Cluster(3) as c:
    c.boot(edit)
    data = os.urandom(30 * MIB)
    s = Stream(c)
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
