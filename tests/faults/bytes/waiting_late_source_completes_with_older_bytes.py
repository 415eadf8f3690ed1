#!/usr/bin/env python3
"""A late source is in place, and waits for `ready` or for its writer. A failed writeback must not have older bytes sent.

Promise: P1, and docs/sources.md: a source that is not bound is opened after its call's first second only on proof that the
kernel has lost none of it.

Steps: a synced file on XFS is overwritten, and renamed into place as a late source. Its sender has no CAP_LEASE, so it waits
for `ready`. In the other case it has that right, and the producer has yet to close the file. No host is paused or restarted.
Three seconds after the rename, the disk fails the file's writeback. Another program takes the error, and the pages are
evicted. Three seconds later the file is closed, and `ready` is called.
Expected: a failure, or the new bytes. With --control the disk does not fail.
It needs root, FUSE and loop devices.
"""

import os
import time

from rig import MIB, Cluster, Unprivileged, finish
from rigs.absence import RECEIVER, SENDER, Call, one_flow
from rigs.mishaps import CONTROL, lose_writeback, xfs_device

OLD, NEW = os.urandom(MIB), os.urandom(MIB)


def end_of(cluster, keeps_open):
    with cluster(3) as c:
        c.boot()
        disk = xfs_device(c.dir + "/disk", c.root + "/disk")
        path = disk.point + "/source"
        call = Call(c, one_flow(path, late=True))
        assert call.future.result()[0] == 200
        time.sleep(1.5)
        with open(path + ".draft", "wb", buffering=0) as out:
            out.write(OLD)
            os.fsync(out)
            os.pwrite(out.fileno(), NEW, 0)
            if not keeps_open:
                out.close()
            os.rename(path + ".draft", path)
            time.sleep(3)
            if not CONTROL:
                lose_writeback(disk, path)
            time.sleep(3)
        ready = c.call(SENDER, "POST", call.url + "/ready")[0]
        end = call.end(NEW)
        if end == "wrong bytes" and c.check(RECEIVER, call.url, OLD) == "ok":
            end = f"complete with the older bytes, after `ready` gave {ready}"
        c.kill(SENDER)
        disk.remove()
    return end


ends = {"no lease": end_of(Unprivileged, False), "writer": end_of(Cluster, True)}
allowed = {"ok"} if CONTROL else {"ok", "source_missing", "source_changed"}
finish(set(ends.values()) <= allowed, f"the coflows end {ends}")
