#!/usr/bin/env python3
"""Read errors that pass, at the start after a clean stop, leave flows `data_lost` for good while their bytes are on the disk.

Promise (storage.md; B53, B54, B55): "an error that passes costs nothing". With a damaged journal a host finds its flows in the segments.

Host 3 saves ten coflows, whose sources are deleted, and is stopped cleanly. During its next start, the few sectors that name the
fifth coflow give EIO: in the journal, and in a segment. The errors then pass, having changed no byte. The flows are read, and again
after another restart. With `--control` those sectors fail just after the start, under the reads.
"""

import glob
import time

from addressed import Site
from device import Device, run
from rig import MIB, finish
from rigs.open_coflows import CONTROL, found


def varint(n):
    return bytes([n]) if n < 128 else bytes([n & 127 | 128]) + varint(n >> 7)


def reads():
    return [c.check(3, *it) for it in saved]


with Site(3) as c:
    found(c, [])
    c.machine(3, c.token(), [0], True)
    point = c.home(3) + "/a"
    disk = Device(point, point, 512 * MIB)
    try:
        c.start_on(point + "/d", host=3)
        assert c.settled()
        saved = [c.save(1, 3, 300_000) for _ in range(10)]
        ticket = c.call(0, "GET", saved[4][0])[1]["ticket"]
        time.sleep(3)
        c.stop(3)
        run("umount", point)
        run("mount", "-o", "loop", disk.node, point)
        disk.bad = None if CONTROL else varint(ticket["micros"])
        c.start(3)
        if CONTROL:
            disk.bad = varint(ticket["micros"])
            reads()
        disk.bad = None
        if c.daemons[3].poll() is not None:
            assert "cannot read segment-" in open(c.home(3) + "/log").read()
            c.start(3)
        first = reads()
        time.sleep(8)
        c.stop(3)
        c.start(3)
        later = reads()
        c.stop(3)
        stored = b"".join(
            open(it, "rb").read() for it in glob.glob(point + "/d/segment-[0-9]*")
        )
        there = sum(it[1][5000:5016] in stored for it in saved)
    finally:
        disk.remove()
finish(
    set(first + later) == {"ok"},
    f"once the errors have passed the flows give {first}, and after a restart {later}. {there} are in the segments",
)
