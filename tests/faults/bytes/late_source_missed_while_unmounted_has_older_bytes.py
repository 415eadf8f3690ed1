#!/usr/bin/env python3
"""A late source loses its bytes with its disk, and its sender looks for it before the disk is mounted again.

docs/sources.md: a coflow completes only with the bytes that its files had, and a power cut never completes one
with an empty, zeroed or older file.

The sender is down. An unsynced file is renamed into place, and its directory is synced. 3 s later, well past A8's second, the disk
loses its cache and is unmounted. The sender starts, and the disk is mounted 2 s after it. With `power cut` the sentinel dies too.
The coflow must fail. With --control the disk is mounted before the sender starts. It needs root and loop devices.
"""

import fcntl
import os
import signal
import struct
import time
from pathlib import Path

from device import NO_LOG_FLUSH, SHUTDOWN, run
from pool import until
from rig import Cluster, finish, new_id
from rigs.absence import RECEIVER, Call, away, one_flow, signal_sentinel, sync
from rigs.mishaps import CONTROL

OLD, NEW = os.urandom(1 << 20), os.urandom(1 << 20)


def end_of(c, kind, fault, how):
    image, point = f"{c.dir}/{new_id()}", f"{c.root}/{new_id()}"
    run("truncate", "--size", "400M", image)
    run("mkfs." + kind, "-q", image)

    def mount():
        until(lambda: not os.popen("losetup --associated " + image).read(), 30)
        run("mount", "--mkdir", "-o", "loop", image, point)

    mount()
    draft, path = point + "/draft", point + "/part"
    Path(draft).write_bytes(OLD if how == "overwritten" else b"")
    sync(draft)
    call = Call(c, one_flow(path, late=True))
    assert call.future.result()[0] == 200
    with away(c, "paused" if fault == "paused" else "killed"):
        with open(draft, "r+b") as out:
            out.write(NEW)
        os.rename(draft, path)
        sync(point)
        time.sleep(3)
        if fault == "power cut":
            signal_sentinel(c, signal.SIGKILL)
        fcntl.ioctl(
            top := os.open(point, os.O_RDONLY), SHUTDOWN, struct.pack("I", NO_LOG_FLUSH)
        )
        os.close(top)
        run("umount", "--lazy", point)
        CONTROL and mount()
    time.sleep(2)
    CONTROL or mount()
    end = call.end(NEW)
    if end == "wrong bytes":
        got = c.call(RECEIVER, "GET", call.url + "/flows/0/0")[1]
        return "complete with " + (
            "older bytes" if got == OLD else f"{len(got)} bytes, {got.count(0)} zeros"
        )
    return end


with Cluster(4) as c:
    c.boot()
    cases = [
        ("ext4", "power cut", "new"),
        ("xfs", "killed", "overwritten"),
        ("ext4", "paused", "new"),
    ]
    ends = {case: end_of(c, *case) for case in cases}
finish(
    set(ends.values()) <= {"ok", "source_changed", "source_missing"},
    str(list(ends.values())),
)
