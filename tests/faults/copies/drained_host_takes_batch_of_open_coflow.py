#!/usr/bin/env python3
"""A host that was told that it can be removed takes another batch, and the coflow completes without any copy of it.

Promise: copies.md, `drain --move --wait` "returns when the host can be stopped". P2: a coflow is complete only when
"every flow is saved".

Steps: host 4 has batch 0 of an ordinary open coflow. Its drain returns. The owner adds batch 1, which host 4 sends to
itself. The operator stops and removes host 4. Only then does the owner seal.
Expected: the batch is refused, or the coflow fails, or the flow can be read. Came: `complete`, and the flow is gone.
With --control the batch is added before the drain.
"""

import os

from addressed import Site
from pool import limits, until
from rig import MIB, finish
from rigs.mishaps import CONTROL, join, read, said

with Site(4) as c:
    c.found(limits(host_timeout_ms=8_000))
    join(c, [4], transient=True)
    url, data = c.submit(0, {"open": True})[0], [b"first", os.urandom(MIB) * 300]

    def add(batch):
        flow = {"from": 4, "to": 4, "path": c.file(str(batch), data[batch])}
        return said(c.call(0, "PUT", f"{url}/batches/{batch}", {"flows": [flow]}))

    assert add(0) == "open"
    added = add(1) if CONTROL else None
    word = c.command(4, "drain", "--move", "--wait").strip().splitlines()[-1]
    added = added or add(1)
    until(lambda: added != "open" or c.call(0, "GET", url)[1]["flows_saved"] == 2, 20)
    c.stop(4)
    assert c.command(0, "hosts", "remove", 4) is not None
    c.call(0, "POST", url + "/seal")
    verdict = c.outcome(0, url, 30)
    got = read(c, 0, url, data[1], 1, "?anywhere=true")
finish(
    added != "open" or verdict != "complete" or got in ("ok", "unavailable"),
    f"the drain said {word!r}; the add gave {added}, the verdict is {verdict}, and a read gives {got}",
)
