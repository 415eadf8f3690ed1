#!/usr/bin/env python3
"""A holder whose only disk has died is `whole` for a lot whose flows are all empty, so the next loss is final.

Promise (guarantees.md): with two copies, the next host "may go once the status has no `at_risk`".

Steps: a two-copy shuffle gives receiver 2 only empty partitions, and its sources are deleted. Host 2's only disk shuts down.
Once the status has had no `at_risk` for 10 s, both holders get new disks.
Expected: `at_risk` until a third host has the lot, and every flow reads as empty.
With --control each partition has one byte. It needs root and loop devices.
"""

import os
import struct
import time

from addressed import Site
from device import Image
from pool import limits, until
from rig import finish, new_id
from rigs.copies import CONTROL, holders, read

PART = b"x" if CONTROL else b""


def is_safe():
    status, body = c.call(0, "GET", url)
    return status == 200 and not body.get("at_risk")


with Site(7) as c:
    c.found(limits(host_timeout_ms=8000), only=[0, 1, 3, 4, 5, 6])
    image = Image(c.home(2) + "/a.image", c.home(2) + "/a", 512)
    c.start_on("a/d", host=2)
    assert c.settled()
    index = struct.pack(">2Q", 0, len(PART))
    senders = [
        {"host": it, "path": c.file(new_id(), PART), "index": c.file(new_id(), index)}
        for it in (0, 1, 3)
    ]
    shuffle = {"senders": senders, "receivers": [{"host": 2}]}
    manifest = {"shuffles": [shuffle], "copies": 2}
    url, _, status = c.submit(0, manifest, "?wait_ms=20000", issued=True)
    assert status["state"] == "complete", status
    for it in senders:
        os.unlink(it["path"])
        os.unlink(it["index"])
    other = min(set(holders(c, url)) - {2})
    time.sleep(3)  # Every journal has caught up, so no write meets the fault.
    image.shut_down()
    assert until(is_safe, 40)
    while until(lambda: not is_safe(), 10):
        assert until(is_safe, 40)
    states = holders(c, url)
    c.kill(other)
    c.kill(2)
    c.wipe(other)
    c.start(other)
    image.detach()
    Image(c.home(2) + "/new.image", c.home(2) + "/a", 512)
    c.start(2)
    c.settled(seconds=10)
    reads = {
        read(c, 4, url, it, [PART] * 3, anywhere=True, timeout=20) for it in range(3)
    }
finish(
    reads == {"ok"}, f"the holders were {states}, with no `at_risk`. Reads give {reads}"
)
