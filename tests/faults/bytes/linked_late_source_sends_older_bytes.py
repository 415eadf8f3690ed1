#!/usr/bin/env python3
"""A8 excuses only the first second after a late source's rename, though its sender finds it much later. No host fails.

Ten late sources are links in one directory, so the sender looks only at that directory. Their target is overwritten in
place and renamed into another directory, and its writeback fails 2 s later. Then `ready` is called.
Expected: `source_missing`. With --control the disk does not fail, and the coflow must complete.
It needs root, FUSE and a loop device.
"""

import os
import time

from rig import MIB, Cluster, finish
from rigs.absence import RECEIVER, SENDER, Call, sync
from rigs.mishaps import CONTROL, lose_writeback, xfs_device

OLD, NEW = os.urandom(MIB), os.urandom(MIB)

with Cluster(4) as c:
    disk = xfs_device(c.dir + "/xfs", c.root + "/disk")
    c.boot()
    os.mkdir(disk.point + "/links")
    links = [f"{disk.point}/links/{number}" for number in range(10)]
    for link in links:
        os.symlink("../part", link)
    flows = [{"from": SENDER, "to": RECEIVER, "path": it, "late": True} for it in links]
    call = Call(c, {"flows": flows})
    with open(draft := sync(c.file("disk/draft", OLD)), "r+b") as out:
        out.write(NEW)
    time.sleep(3)
    os.rename(draft, path := disk.point + "/part")
    time.sleep(2)
    if not CONTROL:
        lose_writeback(disk, path)
    time.sleep(2)
    c.call(SENDER, "POST", call.url + "/ready")
    end = call.end(NEW)
    c.kill(SENDER)
    disk.remove()
finish(end == ("ok" if CONTROL else "source_missing"), f"the coflow ends {end}")
