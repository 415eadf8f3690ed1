#!/usr/bin/env python3
"""docs/copies.md, on a coflow that has failed: "Its saved flows are copied, and can be read on either host", and
`drain --move --wait` "returns when the host can be stopped".

A coflow is cancelled with one saved flow. Each of three hosts in turn is then drained with `--move --wait`, and gets
an empty disk, as when a fleet is reinstalled. The host that has the flow goes next.

Expected: each drain returns, and the flow can be read at the end. Came: the third drain waits for ever, though two
idle hosts have room. `--control` seals the coflow instead.
"""

import os
import shutil
import sys

from rig import finish
from rigs.operating import Site

with Site(3) as c:
    c.boot()
    data = os.urandom(100_000)
    url = c.submit(0, {"open": True})[0]
    flow = {"from": 0, "to": 0, "path": c.file("a", data)}
    assert c.call(0, "PUT", url + "/batches/0", {"flows": [flow]})[0] == 200
    assert c.check(0, url, data) == "ok"
    c.call(
        0,
        "POST",
        url + ("/seal?wait_ms=9000" if "--control" in sys.argv else "/cancel"),
    )
    os.unlink(flow["path"])
    waiting = list(range(c.count))
    while waiting:
        host = next(
            (it for it in waiting if c.check(it, url, data) == "ok"), waiting[0]
        )
        waiting.remove(host)
        status, said = c.run(host, "drain", "--move", "--wait", seconds=45)
        if status != 0:
            finish(False, f"the drain of host {host} has not ended in 45 s: {said!r}")
        c.stop(host)
        shutil.rmtree(c.home(host) + "/data")
        c.start(host)
        assert c.settles()
    reads = [c.check(host, url, data) for host in range(c.count)]
finish("ok" in reads, f"every drain ended, and the hosts give {reads}")
