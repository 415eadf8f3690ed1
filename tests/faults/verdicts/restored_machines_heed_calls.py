#!/usr/bin/env python3
"""P2, P5: whole machines are put back from images of before the cluster grew, so no file of theirs shows that.

One founder and two hosts that joined are imaged, and three more join. The three are restored while the others run. From their first
moment they must not deny a complete coflow. With --cut nothing reaches them.
"""

import sys
from pathlib import Path

from addressed import Site
from device import Image
from machines import cut
from pool import limits, until
from rig import finish
from rigs.mishaps import join, mount_snapshot, snapshot

with Site(1) as c:
    c.found(limits(call_timeout_ms=3_000), only=[])
    disks = []
    for host in range(3):
        if host:
            c.machine(host, c.token(), [0])
        disks.append(Image(c.home(host) + "/image", c.home(host) + "/disk", 1024))
        c.start_on("disk/d", host=host)
    witnesses = [Path(c.home(host), "api.sock.witness") for host in range(3)]
    assert c.settled()
    until(lambda: all(it.exists() for it in witnesses), 5)
    # A machine that is restored boots again.
    kept = {
        it: it.read_text().rsplit(" ", 1)[0] + " earlier"
        for it in witnesses
        if it.exists()
    }
    for disk in disks:
        snapshot(disk, disk.path + ".old")
    join(c, [3, 4, 5])
    url = c.save(3, 4, 100)[0]
    for host, disk in enumerate(disks):
        c.kill(host)
        disk.detach()
        mount_snapshot(disk.path + ".old", disk.point)
    for path, text in kept.items():
        path.write_text(text)
    if "--cut" in sys.argv:
        cut(range(3), range(3, 6))
    for host in range(3):
        c.spawn(host)
    assert until(lambda: "host" in c.info(1), 30)
    got = c.outcome(1, url, 0)
    for disk in disks:
        disk.detach()
finish(got in ("complete", "unavailable"), f"a restored host says {got}")
