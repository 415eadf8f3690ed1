#!/usr/bin/env python3
"""docs/sources.md: a sender that opens a source after its call needs proof that it was synced, or that its file system has stayed mounted.

A producer writes and closes a file on a network disk. The sender's machine is cut off from the others, so it misses the call, which is answered
with the sender as trouble. Its disk drops out in the same outage, and is mounted again with zeros in the file. The daemon runs throughout. When the network is
back, the coflow must fail. `--control` also restarts the daemon. It needs root, nft and a loop device.
"""

import os
import sys
import time

from device import Image
from machines import Machines, cut, run
from rig import MIB, UNBOUND, finish

SENDER, RECEIVER, FRONT = 0, 1, 2

with Machines(1) as c:
    disk = Image(c.dir + "/image", c.root + "/disk")
    c.write_files(range(3))
    for host in range(3):
        c.install(host)
    c.save(SENDER, RECEIVER, 1)
    path, data = disk.point + "/map", os.urandom(MIB)
    with open(path, "wb") as out:
        os.posix_fallocate(out.fileno(), 0, MIB)
        out.write(data)
    # Any sync on the file system, or the next five seconds, would save the name as this does.
    os.fsync(top := os.open(disk.point, os.O_RDONLY))
    os.close(top)
    cut([SENDER], [RECEIVER, FRONT])
    flow = {"from": SENDER, "to": RECEIVER, "path": path, "bytes": MIB}
    url, status, body = c.submit(FRONT, {"flows": [flow]}, UNBOUND)
    assert status == 202, body
    disk.shut_down()
    run("umount", disk.point)
    disk.mount()
    if "--control" in sys.argv:
        c.kill(SENDER)
        c.start(SENDER)
    time.sleep(3)
    run("nft", "delete table ip cut")
    end, read = c.outcome(FRONT, url, 30), c.check(RECEIVER, url, data)
    disk.detach()
finish(
    end != "complete" or read == "ok", f"the coflow ends {end}, and a read gives {read}"
)
