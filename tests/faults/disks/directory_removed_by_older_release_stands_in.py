#!/usr/bin/env python3
# Upgrades from 2b4d0621
"""As removed_directory_stands_in_for_late_disk, but 0.5.0 removes the directory, and the host is then upgraded.

While the disk is not mounted, a complete coflow should give `unavailable`.
With --control the operator empties the directory before mounting the disk. It needs tests/faults/isolate.
"""

import os
import re
import shutil
import sys

import pool
import rig
from device import Image, run
from rigs.second_disk import SecondDisk

NEW = rig.BINARY
rig.BINARY = pool.BINARY = os.environ["TAGFLOW_OLD"]
with SecondDisk(1) as c:
    c.found(pool.limits(call_timeout_ms=5000), only=[])
    home = c.home(0)
    c.start_with(0, "ab")
    assert c.settled()
    assert c.command(0, "disk", "remove", home + "/a/d") is not None
    c.stop(0)
    rig.BINARY = pool.BINARY = NEW
    c.start_with(0, "b")
    waiting = c.submit(0, {"open": True})[2]["message"]
    assert c.command(0, *re.search(r"`tagflow (disk remove \S+)`", waiting)[1].split())
    assert c.settled()
    c.stop(0)
    if "--control" in sys.argv:
        shutil.rmtree(home + "/a/d")
    disk = Image(home + "/a.img", home + "/a")
    open(c.dir + "/fstab", "w").write(f"LABEL=a {home}/a ext4 nofail\n")
    run("mount", "--bind", c.dir + "/fstab", "/etc/fstab")
    c.start_with(0, "ab")
    c.await_disks(0)
    assert c.command(0, "disk", "remove", home + "/b/d") is not None
    c.stop(0)
    c.start_with(0, "a")
    assert c.settled()
    url, data = c.save(0, 0, 200_000)
    c.stop(0)
    disk.detach()
    c.start_with(0, "a")
    got = c.check(0, url, data) if c.daemons[0].poll() is None else "unavailable"
rig.finish(got == "unavailable", f"without the disk, the complete coflow gives {got}")
