#!/usr/bin/env python3
"""Clones from block snapshots outvote their paused originals.

Promise: P2, one verdict. membership.md: machines at new addresses "do not count at all if they began with empty or copied
disks and are a quorum of a group".

Steps: hosts 1 and 2 of three are paused beside an open coflow. Clones of their disks start at new addresses, and the
coflow is cancelled. The originals wake behind a cut, and the owner seals there.
Expected: one verdict, or `unavailable`. Came: `cancelled` and `complete`.
With --control the operator runs `tagflow restore mark` on the clones. It needs root and loop devices.
"""

import shutil
import sys
from pathlib import Path

from addressed import Site, at
from device import Image
from machines import cut
from pool import limits, until
from rig import finish
from rigs.mishaps import CONTROL, mount_snapshot, said, snapshot

CLONES = {1: 3, 2: 4}

with Site(3) as c:
    c.found(limits(call_timeout_ms=5_000), only=[])
    hosts = (
        Path(c.dir, "c/hosts.txt")
        .read_text()
        .replace(at(1), at(3))
        .replace(at(2), at(4))
    )
    for host, clone in CLONES.items():
        shutil.copytree(c.home(host), c.home(clone), ignore=lambda *_: ["founder"])
        Path(c.home(clone), "hosts.txt").write_text(hosts)
        c.edit(clone, lambda text: text.replace("../hosts.txt", "hosts.txt"))
    disks = [
        Image(c.home(host) + "/image", c.home(host) + "/disk", 1024)
        for host in range(3)
    ]
    for host in range(3):
        c.start_on("disk/d", host=host)
    assert c.settled()
    url, flow = (
        c.submit(1, {"open": True})[0],
        {"from": 1, "to": 2, "path": c.file("a", b"saved")},
    )
    assert c.call(1, "PUT", url + "/batches/0", {"flows": [flow]})[0] == 200
    assert c.check(2, url, b"saved") == "ok"
    if "--whole" in sys.argv:
        witnesses = [Path(c.home(it), "api.sock.witness") for it in CLONES]
        assert until(lambda: all(it.exists() for it in witnesses), 30)
    cut([1, 2], [0, 3, 4])
    for host, clone in CLONES.items():
        c.pause(host)
        snapshot(disks[host], c.home(clone) + "/image")
        disks.append(mount_snapshot(c.home(clone) + "/image", c.home(clone) + "/disk"))
        c.edit(clone, lambda text: text.replace('dir = "data"', 'dir = "disk/d"'))
        if "--whole" in sys.argv:
            shutil.copy(c.home(host) + "/api.sock.witness", c.home(clone))
        if CONTROL:
            c.restore("mark", clone)
    for clone in CLONES.values():
        c.start(clone)
    c.settled([0, 3, 4], 15)
    got = [said(c.call(0, "POST", url + "/cancel"))]
    for host in CLONES:
        c.wake(host)
    got.append(said(c.call(1, "POST", url + "/seal?wait_ms=5000")))
    for disk in disks:
        disk.detach()
finish(
    got != ["cancelled", "complete"],
    "beside the clones the coflow is %s, and at the originals %s" % tuple(got),
)
