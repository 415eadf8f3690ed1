#!/usr/bin/env python3
"""clients/python/README.md: "a disk that loses them fails its `write`".

A map is written while its disk fails every write. No daemon would hear of a writeback that failed before it had opened
the file, so the client must. `--control` has a sound disk. It needs root, FUSE and a loop device.
"""

import errno
import sys

from tagflow import Client, Exchange

from rig import MIB, Cluster, finish
from rigs.mishaps import xfs_device

FAILS = "--control" not in sys.argv

with Cluster(3) as c:
    disk = xfs_device(c.dir + "/xfs", c.root + "/disk")
    c.boot()
    client = Client(c.home(0) + "/api.sock")
    shuffle = Exchange(2, 1, client=client, directory=c.root + "/disk")
    # After this, making a file needs no read of the disk.
    shuffle.write(1, [b"x" * MIB])
    disk.error = errno.EIO if FAILS else 0
    try:
        got = shuffle.write(0, [b"x" * MIB])
    except OSError as error:
        got = error
    disk.error = 0
    flows = client.status(shuffle.coflow).flows - 1
    c.kill(0)
    disk.remove()
finish(flows == (not FAILS), f"`write` gives {got!r}, and adds {flows} flows")
