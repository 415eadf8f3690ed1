#!/usr/bin/env python3
"""docs/storage.md: a flow "that may be on a failed, hung or unmounted disk gives `unavailable`, until the disk answers
or is given up".

Host 4 leaves, and hands an open coflow's flow to host 3, which has two disks. Host 3 is killed, the coflow is sealed,
and host 3 starts before the one with the flow is mounted. That is a bind mount from the same file system.
Expected: `unavailable`. Came: `data_lost`, and the right bytes once the disk is mounted.
With --control the disk is mounted in time.
"""

import os
import subprocess
import sys

from addressed import Site
from pool import until
from rig import finish
from rigs.open_coflows import CONTROL, found, open_with_flow, read

BIND = "mount --bind a.dev a"
if NESTED := "--nested" in sys.argv:
    BIND = "mount --bind a.dev way && mount --bind way a"
with Site(4) as c:
    found(c, [4], 8_000)
    home = c.home(3)

    def sh(line):
        subprocess.run(line, shell=True, check=True, cwd=home)

    url, data, path = open_with_flow(c, 0, 4, 4, 40_000_000)
    c.stop(3)
    sh("mkdir a a.dev way b && mv data a.dev/d && " + BIND)
    sh("truncate -s 40M i && mkfs.ext4 -q i && mount -o loop i b")
    c.start_on("a/d", "b/d", host=3)
    assert c.settled()
    for host in range(3):
        assert c.command(host, "drain")
    assert c.command(4, "leave")
    c.stop(4)
    os.unlink(path)
    for host in range(3):
        assert c.command(host, "drain", "--cancel")
    c.kill(3)
    CONTROL or sh("umount a way && mount --bind way a" if NESTED else "umount a")
    c.call(0, "POST", url + "/seal")
    assert c.outcome(0, url, 30) == "complete"
    c.start(3)
    first = read(c, 3, url, data, timeout=20)
    CONTROL or sh("umount --lazy a && " * NESTED + BIND)
    later = until(lambda: read(c, 3, url, data) == "ok", 15)
    c.kill(3)
    sh("umount a b" + " way" * NESTED)
finish(
    first != "data_lost" and later,
    f"the read gave {first}; served once the disk is mounted: {later}",
)
