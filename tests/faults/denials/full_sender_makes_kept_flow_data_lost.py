#!/usr/bin/env python3
"""A sender that has no room just now says that a kept flow is missing. That gives a false `data_lost`, and fails a coflow for good.

Promise (B13, C26; CHANGELOG 0.6.0): an unchanged source is enough to fetch a lost flow again. Only "a flow that has gone is
`source_missing`", and "a flow is denied only when every host that may have it has said no".

Host 1 keeps 1 MiB. Host 3 sends it to host 4 in an independent coflow, and the batch is saved. Other coflows then reserve all of
host 3's room. Host 4 restarts on an empty disk. The owner reads the flow, and seals. The kept flow is sound throughout, and host 3's
room is freed 5 s after the restart. With `--control` host 3 is not filled.
"""

import os
import threading
import time

from addressed import Site
from rig import MIB, finish
from rigs.open_coflows import CONTROL, found

with Site(3) as c:
    found(c, [3, 4])
    c.stop(3)
    c.edit(3, lambda it: it.replace("[storage]", "[storage]\nmax_bytes = 100000000"))
    c.start(3)
    kept, url = (c.submit(0, {"open": True, "independent": True})[0] for _ in range(2))
    data = os.urandom(MIB)
    path = c.call(1, "PUT", kept + "/batches/0/bytes", data)[1]["paths"][0]
    assert (
        c.call(
            0,
            "PUT",
            url + "/batches/0",
            {"flows": [{"from": 3, "to": 4, "path": path}]},
        )[0]
        == 200
    )
    assert c.check(4, url, data) == "ok"
    time.sleep(7)
    others = []
    for bits in () if CONTROL else range(26, -1, -1):
        flow = {
            "from": 0,
            "to": 3,
            "path": c.root + "/late",
            "late": True,
            "bytes": 1 << bits,
        }
        others.append(c.submit(0, {"flows": [flow]})[0])
    c.kill(4)
    c.wipe(4)
    c.start(4)
    freeing = threading.Timer(5, lambda: [c.call(0, "DELETE", it) for it in others])
    freeing.start()
    read = c.check(4, url, data)
    status = c.call(0, "POST", url + "/seal?wait_ms=40000")[1]
    freeing.join()
    source = c.check(1, kept, data)
finish(
    read != "data_lost" and status["state"] == "complete",
    f"the read gives {read}, the coflow is {status['state']} ({status.get('failure')}), and its source reads {source}",
)
