#!/usr/bin/env python3
"""docs/sources.md: no count of failed writes is a proof.

The daemons see the sources' ext4 with no `warning_count`, as before Linux 5.9. A file is overwritten in place, and
submitted while its sender is paused. Its writeback then fails. The coflow must not complete with the older bytes.
It needs root, FUSE and a loop device.
"""

import os
import signal
import time
from pathlib import Path

from device import Device, run
from rig import MIB, UNBOUND, Cluster, finish
from rigs.field import own_mounts
from rigs.mishaps import lose_writeback

OLD, NEW = os.urandom(MIB), os.urandom(MIB)

own_mounts()
with Cluster(6) as c:
    disk = Device(c.dir + "/ext4", c.root + "/disk", 64 * MIB)
    number = os.stat(c.root + "/disk").st_dev
    name = Path(f"/sys/dev/block/{os.major(number)}:{os.minor(number)}").resolve().name
    run("mount", "-t", "tmpfs", "older", f"/sys/fs/ext4/{name}")
    Path(f"/sys/fs/ext4/{name}/errors_count").write_text("0\n")
    c.boot()
    c.save(0, 1, 1)
    path = c.file("disk/part", OLD)
    run("sync", "-f", path)
    with open(path, "r+b") as out:
        out.write(NEW)
    c.daemons[0].send_signal(signal.SIGSTOP)
    url = c.submit(1, {"flows": [{"from": 0, "to": 1, "path": path}]}, UNBOUND)[0]
    time.sleep(1)
    lose_writeback(disk, path)
    c.daemons[0].send_signal(signal.SIGCONT)
    if (end := c.outcome(1, url, 30)) == "complete":
        end = c.check(1, url, NEW)
    c.kill(0)
    run("umount", f"/sys/fs/ext4/{name}")
    disk.remove()
finish(end in ("ok", "source_missing"), f"the coflow ends {end}")
