#!/usr/bin/env python3
"""Hosts that are restored from block snapshots deny complete coflows.

Promise: P2 and P5. guarantees.md lets three keepers of six "lose synced state at once". storage.md asks for
`tagflow restore mark`.

Steps: the disks of three founders are snapshotted. Three more hosts join, and ten coflows complete. The founders are
restored from the snapshots. The other three run throughout, and nothing is cut.
Expected: `complete` or `unavailable`. Came: `not_found`.
With --control the operator runs `tagflow restore mark` first. It needs root and loop devices.
"""

import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from addressed import Site
from device import Image
from pool import limits
from rig import finish
from rigs.mishaps import CONTROL, join, mount_snapshot, snapshot

with Site(3) as c, ThreadPoolExecutor(10) as pool:
    c.found(limits(call_timeout_ms=4_000), only=[])
    disks = [
        Image(c.home(host) + "/image", c.home(host) + "/disk", 1024)
        for host in range(3)
    ]
    for host in range(3):
        c.start_on("disk/d", host=host)
    assert c.settled()
    c.save(0, 1, 100)
    for disk in disks:
        snapshot(disk, disk.path + ".old")
    join(c, [3, 4, 5])
    urls = [c.save(3, 4, 100)[0] for _ in range(10)]
    for host, disk in enumerate(disks):
        c.kill(host)
        disk.detach()
        mount_snapshot(disk.path + ".old", disk.point)
        if CONTROL:
            c.restore("mark", host)
    for host in range(3):
        c.start(host)
    time.sleep(5)
    got = {
        host: dict(Counter(pool.map(lambda url: c.outcome(host, url, 0), urls)))
        for host in (0, 3)
    }
    for disk in disks:
        disk.detach()
finish(
    {*got[0], *got[3]} <= {"complete", "unavailable"},
    f"ten complete coflows answer, by host: {got}",
)
