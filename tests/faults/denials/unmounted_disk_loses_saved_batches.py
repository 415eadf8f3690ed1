#!/usr/bin/env python3
"""A saved batch is not `lost` while its disk is unmounted, and the other disk has no room to fetch it again.

Promise (storage.md): a copy "that may be on a failed, hung or unmounted disk gives `unavailable`, until the disk
answers or is given up". The owner of a `lost` batch is told to withdraw it, which deletes it.

Steps: host 0 saves two batches, and the source of one is deleted. Host 0 restarts before its large disk is mounted.
The disk stays away until both reads are answered, and for the host timeout.

Expected: reads give `unavailable`, no batch is lost, and the coflow completes once the disk is back.
Came: both batches were `lost` with `no_space`.
"""

import os
import time

from pool import limits, until
from rig import finish
from rigs.operating import Site, sh
from streams import Stream


def configure(host, text):
    if host == 0:
        text = text.replace('dir = "data"', f'dir = ["{disk}/d", "{disk}.small/d"]')
    return limits(call_timeout_ms=3000)(host, text).replace(
        "host_timeout_ms = 60000", "host_timeout_ms = 10000"
    )


with Site(3) as c:
    disk = c.dir + "/disk"
    sh(f"mkdir {disk} {disk}.device && mount -t tmpfs none {disk}.device")
    sh(f"mount --bind {disk}.device {disk}")
    sh(f"mkdir {disk}.small && mount -t tmpfs -o size=48m none {disk}.small")
    c.boot(configure)
    s, data = Stream(c, 1), [os.urandom(64 << 20) for _ in range(2)]
    for number, it in enumerate(data):
        s.add(number, [(1, 0, c.file(str(number), it))])
        assert s.fate(number) == "saved"
    c.stop(0)
    sh(f"rm {c.root}/0 && umount {disk}")
    c.start(0)
    time.sleep(12)
    without = [s.read(0, number)[:20] for number in range(2)]
    sh(f"mount --bind {disk}.device {disk}")
    assert until(lambda: [s.read(0, number) for number in range(2)] == data, 60)
    outcome = s.finish()
    s.follow()
finish(
    without == ["unavailable"] * 2
    and s.states[0] == s.states[1] == ["saved"]
    and outcome == "complete",
    f"without the disk reads give {without}. The events: {s.states}. The coflow: {outcome}",
)
