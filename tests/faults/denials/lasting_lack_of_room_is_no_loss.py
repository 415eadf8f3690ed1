#!/usr/bin/env python3
"""A sender that has no room for a kept flow for longer than the host timeout says so, and calls nothing missing.

Host 1 keeps a flow, and host 3 sends it to host 4 in a batch that is saved. Other coflows then reserve all of host 3's room.
A new coflow with that source must fail with `no_space`. Host 4 loses its disk, and its read must not give `data_lost`.
Once host 3 has room, the flow comes back.
"""

import os

from addressed import Site
from pool import until
from rig import MIB, finish
from rigs.open_coflows import found

with Site(3) as c:
    found(c, [3, 4], timeout_ms=10_000)
    c.stop(3)
    c.edit(3, lambda it: it.replace("[storage]", "[storage]\nmax_bytes = 100000000"))
    c.start(3)
    kept, url = (c.submit(0, {"open": True, "independent": True})[0] for _ in range(2))
    data = os.urandom(MIB)
    path = c.call(1, "PUT", kept + "/batches/0/bytes", data)[1]["paths"][0]
    onward = {"flows": [{"from": 3, "to": 4, "path": path}]}
    assert c.call(0, "PUT", url + "/batches/0", onward)[0] == 200
    assert c.check(4, url, data) == "ok"
    assert until(lambda: c.info(3)["stored_bytes"] == 0, 60)
    late = {"from": 0, "to": 3, "path": c.root + "/late", "late": True}
    others = [
        c.submit(0, {"flows": [{**late, "bytes": 1 << it}]})[0]
        for it in range(26, -1, -1)
    ]
    new = c.submit(0, onward)[0]
    c.kill(4)
    c.wipe(4)
    c.start(4)
    read, outcome = c.check(4, url, data), c.outcome(0, new, 90)
    for it in others:
        c.call(0, "DELETE", it)
    is_back = until(lambda: c.check(4, url, data) == "ok", 90)
finish(
    outcome == "no_space" and read != "data_lost" and is_back,
    f"the new coflow ends as {outcome}, the read gives {read}, and the flow is back: {is_back}",
)
