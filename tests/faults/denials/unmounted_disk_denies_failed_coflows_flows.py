#!/usr/bin/env python3
"""docs/storage.md: a copy "that may be on a failed, hung or unmounted disk gives `unavailable`, until the disk answers or
is given up". docs/api.md: "Saved flows can be read until the release, even those of a failed coflow."

A receiver with two disks saves twelve flows, and the coflow is cancelled. The receiver restarts before one disk is mounted.

Expected: each read gives the bytes or `unavailable`. Came: `cancelled`, the final answer for a flow that was never saved.
Once the disk is mounted, all can be read. `--control` seals the coflow instead.
"""

import os
import sys
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from pool import limits, until
from rig import finish
from rigs.operating import Site, sh


def read(index):
    body = c.call(0, "GET", f"{url}/flows/0/{index}")[1]
    return (
        body["code"]
        if isinstance(body, dict)
        else "ok"
        if body == data[index]
        else "wrong bytes"
    )


with Site(3) as c, ThreadPoolExecutor(12) as pool:
    disk = c.dir + "/disk"
    sh(
        f"mkdir {disk} {disk}.device && mount -t tmpfs none {disk}.device && mount --bind {disk}.device {disk}"
    )
    two = lambda host, text: (
        text if host else text.replace('dir = "data"', f'dir = ["{disk}/d", "data"]')
    )
    c.boot(lambda host, text: limits(call_timeout_ms=3000)(host, two(host, text)))
    data = [os.urandom(2_000_000) for _ in range(12)]
    flows = [
        {"from": 1, "to": 0, "path": c.file(str(at), it)} for at, it in enumerate(data)
    ]
    url = c.submit(1, {"open": True})[0]
    assert c.call(1, "PUT", url + "/batches/0", {"flows": flows})[0] == 200
    reads = lambda: dict(Counter(pool.map(read, range(12))))
    assert reads() == {"ok": 12}
    c.call(
        1,
        "POST",
        url + ("/seal?wait_ms=9000" if "--control" in sys.argv else "/cancel"),
    )
    c.stop(0)
    sh(f"rm {c.root}/* && umount {disk}")
    c.start(0)
    assert c.settles()
    without = reads()
    sh(f"mount --bind {disk}.device {disk}")
    assert until(lambda: reads() == {"ok": 12}, 20)
finish(
    set(without) <= {"ok", "unavailable"},
    f"without the disk the flows give {without}, and with it all are read",
)
