#!/usr/bin/env python3
# Mechanism: a device that stops answering
"""docs/copies.md: with two copies a flow "outlives any one host", and a read anywhere "goes on from another" holder.
Even "if every holder is silent or cut off, the read waits for the host timeout and gives `host_lost`".

A complete coflow has two copies. The only disk of its receiver stops answering, as a dying device does. A third host
reads a flow with anywhere=true, twice in turn. The host timeout is 8 s.
Expected: the bytes, from the sound holder. Came: neither read is answered in 35 s, though the receiver logs the hang
after 10 s.
With --control the receiver's daemon is also paused, and the read is answered at once.
"""

import os
import time

from addressed import Site
from device import Device
from pool import limits
from rig import MIB, finish
from rigs.copies import CONTROL, holders, read, submit


def edit(host, text):
    text = limits(host_timeout_ms=8000)(host, text)
    return text.replace('dir = "data"', f'dir = "{bad.point}/d"') if host == 5 else text


with Site(7) as c:
    bad = Device(c.dir + "/bad", c.dir + "/bad", 256 * MIB)
    try:
        c.found(edit)
        c.settled()
        url, data, paths = submit(c, [(0, 5)], size=3 * MIB, copies=2)
        os.unlink(paths[0])
        time.sleep(3)
        [second] = set(holders(c, url)) - {5}
        reader = min({0, 1} - {second})
        bad.answers.clear()
        if CONTROL:
            c.pause(5)
        got = [read(c, reader, url, 0, data, anywhere=True, timeout=35) for _ in "12"]
        direct = read(c, second, url, 0, data)
    finally:
        bad.answers.set()
        for host in list(c.daemons):
            c.kill(host)
        bad.remove()
finish(
    got == ["ok", "ok"], f"reads anywhere gave {got}; on the second holder: {direct}"
)
