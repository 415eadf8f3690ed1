#!/usr/bin/env python3
"""On XFS, a writeback fails during a call, while its sender is paused or down. The coflow must not have older bytes.

Promise: P1, and P5: "Killing, pausing, cutting off or restarting a host may cost time, never a right answer."

Steps: a producer overwrites a file in place, closes it and submits it, or renames it into place as a late source. The
sender is away. 3 s later the disk fails for that file's writeback, and the pages are evicted. Another program takes the
errors of the file and of its file system. It may also read the older bytes back into the cache, moving no time.
The sender returns, and `ready` is called. It has lately opened another source there, and the disk has been idle since.
Expected: a failure, or the submitted bytes. With --control the disk does not fail, and each must complete.
It needs root, FUSE and a loop device.
"""

import os
import subprocess
import time

from rig import MIB, Cluster, finish, new_id
from rigs import absence
from rigs.absence import AWAY_S, SENDER, Call, away, one_flow
from rigs.mishaps import CONTROL, lose_writeback, xfs_device

OLD, NEW = os.urandom(MIB), os.urandom(MIB)


def end_of(fault, kind):
    draft, path = c.file("disk/" + new_id(), OLD), f"{c.root}/disk/{new_id()}"
    subprocess.run(["sync", "-f", draft], check=False)
    assert Call(c, one_flow(draft)).end(OLD) == "ok"
    with open(draft, "r+b") as out:
        out.write(NEW)
    body = one_flow(path, bytes=MIB, late=kind == "late") | {"await_senders": True}
    call = Call(c, body) if kind == "late" else None
    absence.let_disks_rest()
    with away(c, fault):
        os.rename(draft, path)
        call = call or Call(c, body)
        time.sleep(AWAY_S + 0.5)
        if not CONTROL:
            lose_writeback(disk, path)
        subprocess.run(["sync", "-f", path], check=False, capture_output=True)
        if kind == "read back":
            with open(os.open(path, os.O_RDONLY | os.O_NOATIME), "rb") as file:
                assert file.read() == (NEW if CONTROL else OLD)
    c.call(SENDER, "POST", call.url + "/ready")
    return call.end(NEW)


with Cluster(6) as c:
    disk = xfs_device(c.dir + "/xfs", c.root + "/disk")
    c.boot()
    ends = {
        (fault, kind): end_of(fault, kind)
        for fault in ("paused", "down")
        for kind in ("evicted", "read back", "late")
    }
    c.kill(SENDER)
    disk.remove()
finish(
    set(ends.values()) <= ({"ok"} if CONTROL else {"ok", "source_missing"}),
    f"the coflows end {ends}",
)
