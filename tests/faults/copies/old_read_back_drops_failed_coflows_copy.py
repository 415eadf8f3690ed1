#!/usr/bin/env python3
# Mechanism: the store's files
"""docs/copies.md, invariant 6: "A copy is dropped only if one that stays was made later or has just been read back".
docs/api.md: "Saved flows can be read until the release, even those of a failed coflow."

A cancelled coflow's receiver is drained with `--move`, and the drain is cancelled. Both hosts go on holding the flow.
Later a bit flips in the receiver's copy, and another drain is begun and cancelled.
Expected: the sound copy stays. Came: it is deleted, on the read-back of the first cancel.
With --control the bit flips before the first cancel.
"""

import os
import sys
import time

from addressed import Site
from rig import finish

CONTROL = "--control" in sys.argv


def flip(c, data):
    for path in c.segments("data", 1):
        with open(path, "r+b") as segment:
            if (at := segment.read().find(data[100:116])) >= 0:
                os.pwrite(segment.fileno(), bytes([data[100] ^ 1]), at)
                return os.fsync(segment)
    raise AssertionError("the flow is not in the store")


with Site(5) as c:
    c.found()
    c.settled()
    data = os.urandom(300_000)
    url = c.submit(0, {"open": True})[0]
    flow = {"from": 0, "to": 1, "path": c.file("f", data)}
    c.call(0, "PUT", url + "/batches/0", {"flows": [flow]})
    assert c.check(1, url, data) == "ok"
    c.call(0, "POST", url + "/cancel")
    assert c.command(1, "drain", "--move", "--wait")
    if CONTROL:
        flip(c, data)
    assert c.command(1, "drain", "--cancel")
    time.sleep(15)
    spares = [host for host in (0, 2, 3, 4) if c.check(host, url, data) == "ok"]
    if not spares and not CONTROL:
        finish(True, "the spare copy went as soon as the receiver's was read back")
    if not CONTROL:
        flip(c, data)
    assert c.command(1, "drain", "--move") is not None
    time.sleep(1)
    assert c.command(1, "drain", "--cancel")
    time.sleep(3)
    reads = {host: c.check(host, url, data) for host in c.daemons}
finish(
    "ok" in reads.values(),
    f"hosts {spares} had a sound copy; after the second cancel, reads give {reads}",
)
