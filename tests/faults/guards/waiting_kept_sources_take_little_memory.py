#!/usr/bin/env python3
# Needs a quiet machine
"""Only a quarter of `max_calls` sources that name saved flows are being opened, and the others take about 3 kB.

40,000 late sources wait for flows that are not saved. Then those are, and all must be sent on.
"""

import os
import time

from rig import MIB, Cluster, finish
from rigs.stress import mib

MAPS, RECEIVERS, MOST_BYTES = 200, 200, 4_000

with Cluster(3) as c:
    c.boot(lambda _, text: text.replace("max_calls = 100000", "max_calls = 4000"))
    sender = {"host": 2, "path": c.root + "/map", "late": True}
    shuffle = {"senders": [sender] * MAPS, "receivers": [{"host": 1}] * RECEIVERS}
    first = c.submit_until_bound(0, {"shuffles": [shuffle]})[0]
    assert c.outcome(0, first, 1) == "running"
    before, prefix = mib(c, 1), f"tagflow:flow/{first.split('/')[-1]}/0"
    flows = [
        {"from": 1, "to": 0, "path": f"{prefix}/{n}", "late": True}
        for n in range(MAPS * RECEIVERS)
    ]
    second = c.submit_until_bound(2, {"flows": flows})[0]
    time.sleep(7)
    each = (mib(c, 1, "VmHWM") - before) * MIB // len(flows)
    os.rename(c.file("draft", b"hello"), sender["path"])
    state = c.outcome(2, second, 200)
finish(
    state == "complete" and each <= MOST_BYTES,
    f"each waiting source took {each} bytes, and their coflow is {state}",
)
