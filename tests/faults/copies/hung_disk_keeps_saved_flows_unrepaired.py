#!/usr/bin/env python3
# Mechanism: a device that stops answering
"""docs/copies.md: a holder that loses a disk fetches its flows again. Nobody has to read them, or to ask for a status.

A receiver with two disks has a complete coflow with two copies and no sources, and a saved independent batch whose sources
are still there. One disk hangs for good. Once the other disk has every flow, the second holder goes.
Expected: every flow can be read. Came: those of the hung disk still counted as saved, and were never fetched.
With --control the disk gives errors. It needs root, FUSE and loop devices.
"""

import errno
import os
from collections import Counter
from pathlib import Path

from addressed import Site
from device import Device, Image
from pool import limits, until
from rig import MIB, finish
from rigs.copies import CONTROL, holders, read, submit

RECEIVER, FLOWS, SIZE = 2, 32, MIB // 4


def disks():
    return c.call(RECEIVER, "GET", "/v1/host/disks")[1]


def is_out_of_use():
    # Other coflows give it records to write.
    c.call(0, "DELETE", submit(c, [(1, RECEIVER)], size=10)[0])
    return disks()[1]["state"] == "out_of_use"


def first_disk_has_all():
    try:
        stored = b"".join(Path(it).read_bytes() for it in c.segments("a/d", RECEIVER))
    except FileNotFoundError:
        # A released flow's segment has gone since the listing.
        return False
    # One of two runs of bytes may be cut between pieces.
    ends = (flow[at : at + 16] for flow in data + batch for at in (5000, -5000))
    return all(end[:8] in stored or end[8:] in stored for end in ends)


with Site(6) as c:
    c.found(limits(host_timeout_ms=8000), only=[0, 1, 3, 4, 5])
    home = c.home(RECEIVER)
    Image(home + "/a.image", home + "/a")
    device = Device(home + "/b", home + "/b", 256 * MIB)
    try:
        c.start_on("a/d", "b/d", host=RECEIVER)
        assert c.settled()
        pairs = [(1, RECEIVER)] * FLOWS
        url, data, paths = submit(c, pairs, SIZE, copies=2)
        [other] = set(holders(c, url)) - {RECEIVER}
        for path in paths:
            os.unlink(path)
        independent, batch, paths = submit(c, pairs, SIZE, open=True, independent=True)
        assert until(
            lambda: c.call(0, "GET", independent)[1]["flows_saved"] == FLOWS, 30
        )
        if CONTROL:
            device.error = errno.EIO
        else:
            device.answers.clear()
        assert until(is_out_of_use, 60)
        if not until(first_disk_has_all, 90):
            finish(False, "the flows of the hung disk are not fetched again")
        assert until(lambda: holders(c, url)[RECEIVER] == "whole", 30)
        c.kill(other)
        reads = Counter(
            read(c, RECEIVER, it, index, flows)
            for it, flows in ((url, data), (independent, batch))
            for index in range(FLOWS)
        )
    finally:
        device.answers.set()
        c.kill(RECEIVER)
        device.remove()
finish(set(reads) == {"ok"}, f"reads give {dict(reads)}")
