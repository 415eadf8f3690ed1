#!/usr/bin/env python3
# Expected to fail
"""A file system that has shut down should work again once it is unmounted and mounted, with a sentinel as without.

An XFS below a root is shut down, and then gets `umount(2)` and `mount(2)` in a row, up to 20 times. The sentinel may still hold the
dead one. With --control no daemon runs. It needs root and a loop device.
"""

import ctypes
import fcntl
import os
import struct
import time
from pathlib import Path

from device import NO_LOG_FLUSH, SHUTDOWN, run
from rig import Cluster, finish
from rigs.mishaps import CONTROL


def works_after_remount():
    libc = ctypes.CDLL(None)
    time.sleep(0.3)
    top = os.open(point, os.O_RDONLY)
    fcntl.ioctl(top, SHUTDOWN, struct.pack("I", NO_LOG_FLUSH))
    os.close(top)
    if libc.umount(point.encode()) or libc.mount(
        device.encode(), point.encode(), b"xfs", 0, None
    ):
        return False
    try:
        Path(point, "file").write_bytes(b"")
    except OSError:
        return False
    return True


with Cluster(1) as c:
    run("truncate", "--size", "400M", image := c.dir + "/image")
    run("mkfs.xfs", "-q", image)
    device = os.popen("losetup --find --show " + image).read().strip()
    run("mount", "--mkdir", device, point := c.root + "/disk")
    # The device lasts until this is closed.
    os.open(device, os.O_RDONLY)
    run("losetup", "--detach", device)
    CONTROL or c.boot()
    works = all(works_after_remount() for _ in range(20))
    if point in Path("/proc/self/mountinfo").read_text():
        run("umount", "--lazy", point)
finish(works, f"it works after each new mount: {works}")
