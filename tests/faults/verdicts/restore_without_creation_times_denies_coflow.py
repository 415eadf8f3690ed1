#!/usr/bin/env python3
"""On a file system with no times of creation, a host that is restored from files denies a complete coflow.

Promise: P2 and P5. guarantees.md lets three keepers of six "lose synced state at once". storage.md asks for
`tagflow restore mark`.

Steps: a lone founder's store is on ext4 with inodes of 128 bytes. It is backed up with a file copy, and grows to six hosts.
A coflow completes. The founder is restored. The others run throughout, and nothing is cut.
Expected: `complete` or `unavailable`. Came: `not_found`.
With --control the inodes have 256 bytes. It needs root and a loop device.
"""

import shutil
import time

from addressed import Site
from machines import run
from pool import limits
from rig import finish
from rigs.mishaps import CONTROL, join

with Site(1) as c:
    c.found(limits(call_timeout_ms=3_000), only=[])
    image, point, backup = c.dir + "/image", c.home(0) + "/disk", c.dir + "/backup"
    run("truncate", "--size", "1G", image)
    run("mkfs.ext4", "-q", "-I", "256" if CONTROL else "128", image)
    run("mount", "--mkdir", "-o", "loop", image, point)
    c.start_on("disk/d")
    c.save(0, 0, 100)
    c.stop(0)
    shutil.copytree(point + "/d", backup)
    c.start(0)
    join(c, range(1, 6))
    url = c.save(4, 5, 100)[0]
    c.stop(0)
    shutil.rmtree(point + "/d")
    shutil.copytree(backup, point + "/d")
    c.start(0)
    time.sleep(5)
    got = [c.outcome(host, url, 0) for host in (0, 4)]
    run("umount", "--lazy", point)
finish(
    {*got} <= {"complete", "unavailable"},
    "the restored host says %s, and host 4 says %s" % tuple(got),
)
