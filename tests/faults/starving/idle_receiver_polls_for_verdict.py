#!/usr/bin/env python3
# Needs a quiet machine
"""With 50,000 live coflows on one host, control bytes stay under 1% of its link. No fault, one release, and links of 0.1 Gbps.
Each of 12,000 coflows has one flow saved on host 1, and waits for a late source to another host. The saved flow is read once (not
with --control). Then no client calls, and nothing moves."""

import re
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import rig

with rig.Cluster(6) as c:
    c.boot(lambda host, text: re.sub("gbps = .*", "gbps = 0.1", text))
    flows = [
        {"from": 2, "to": 1, "path": c.file("a", b"a" * 100)},
        {"from": 2, "to": 3, "path": c.root + "/late", "late": True},
    ]
    time.sleep(2)

    def one(number):
        url, status, body = c.submit([0, 3, 4, 5][number % 4], {"flows": flows})
        assert status == 200, body
        if "--control" not in sys.argv:
            assert c.call(1, "GET", url + "/flows/0/0")[0] == 200

    def sent():
        return c.call(1, "GET", "/v1/host")[1]["counters"]["control_bytes_sent"]

    list(ThreadPoolExecutor(100).map(one, range(12_000)))
    time.sleep(10)
    before, began = sent(), time.time()
    time.sleep(8)
    share = (sent() - before) / (time.time() - began) / 12.5e6
rig.finish(
    share < 0.01,
    "idle, host 1 sends %.3f%% of its link in control bytes" % (100 * share),
)
