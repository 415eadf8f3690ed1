#!/usr/bin/env python3
"""An extent of a spill file is lost, and the next append fills its page with zeros. The coflow must not complete with those.

Promise: P1, "never short, empty or mixed data".

Steps: a producer appends a record of 1,000 bytes, on XFS or Btrfs, and submits that extent while its sender is paused. After 2 s
its sync fails. The page is evicted, and it appends its next record, which is written out.
Expected: a failure, or the submitted bytes. With --control the disk does not fail. It needs root, FUSE and loop devices.
"""

import contextlib
import errno
import os
import time

from device import run
from rig import Cluster, finish
from rigs.absence import RECEIVER, SENDER, Call, away
from rigs.mishaps import CONTROL, failing_device

RECORD = os.urandom(1000)


def end_of(c, disk):
    # After this, finding blocks needs no read of the disk.
    run("sync", "-f", c.file(os.path.basename(disk.point) + "/first", RECORD * 10))
    # So that a count of its reads would show the disk at rest.
    time.sleep(2.5)
    with away(c, "paused"), open(disk.point + "/spill", "wb", buffering=0) as out:
        out.write(RECORD)
        extents = [{"path": out.name, "length": len(RECORD)}]
        flow = {"from": SENDER, "to": RECEIVER, "extents": extents}
        call = Call(c, {"flows": [flow]})
        time.sleep(2)
        disk.error = 0 if CONTROL else errno.EIO
        with contextlib.suppress(OSError):
            os.fdatasync(out)
        disk.error = 0
        os.posix_fadvise(out.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        out.write(RECORD)
        os.fsync(out)
    return call.end(RECORD)


with Cluster(6) as c:
    disks = {
        it: failing_device(it, f"{c.dir}/{it}", f"{c.root}/{it}")
        for it in ("xfs", "btrfs")
    }
    # Otherwise Btrfs keeps so short a file among its metadata.
    run("mount", "-o", "remount,max_inline=0", disks["btrfs"].point)
    c.boot()
    ends = {kind: end_of(c, disk) for kind, disk in disks.items()}
    c.kill(SENDER)
    for disk in disks.values():
        disk.remove()
allowed = {"ok"} if CONTROL else {"ok", "source_missing"}
finish(set(ends.values()) <= allowed, f"the coflows end {ends}")
