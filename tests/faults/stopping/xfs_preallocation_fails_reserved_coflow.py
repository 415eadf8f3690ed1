#!/usr/bin/env python3
"""Declared bytes have their room at admission, unless "another program takes promised space".

A receiver has `direct_io = false`, and has an XFS disk of 1,000 MiB to itself, mounted with `allocsize=256m`. XFS then allocates that much past the end of
each growing file, and takes it back when space is short. A coflow declares nine tenths of the room. It must be refused or complete.
`--control` keeps direct I/O. Needs root and a loop device.
"""

import os
import sys

from device import run
from rig import MIB, Cluster, finish


def configure(host, text):
    text = (
        text
        if "--control" in sys.argv
        else text.replace("direct_io = true", "direct_io = false")
    )
    return (
        text.replace('dir = "data"', 'dir = "%s/store"' % point) if host == 1 else text
    )


with Cluster(2) as c:
    point = c.dir + "/disk"
    run("truncate", "--size", "1000M", point + ".image")
    run("mkfs.xfs", "-q", point + ".image")
    run("mount", "--mkdir", "-o", "loop,allocsize=256m", point + ".image", point)
    try:
        c.boot(configure)
        room = float(
            c.call(1, "GET", "/metrics")[1]
            .split(b"\ntagflow_disk_free_bytes ")[1]
            .split()[0]
        )
        flow = {
            "from": 0,
            "to": 1,
            "path": c.file("a", os.urandom(10 * MIB)),
            "bytes": 10 * MIB,
        }
        count = int(0.9 * room / flow["bytes"])
        url, status, _ = c.submit(0, {"flows": [flow] * count})
        end = c.outcome(0, url, 90)
    finally:
        for host in list(c.daemons):
            c.kill(host)
        run("umount", point)
finish(
    status == 429 or end == "complete",
    "%d MiB of a room of %d MiB: the submission gives %d, and the coflow ends %s"
    % (count * 10, room / MIB, status, end),
)
