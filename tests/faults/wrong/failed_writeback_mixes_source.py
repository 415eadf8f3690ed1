#!/usr/bin/env python3
"""P1: a read "never gives short, empty or mixed data".

The sender's sources are on XFS, on a thin volume whose pool is full. A producer writes and closes a file, with no error, and submits it. In mid-flow the kernel's
writeback fails, and the pages are then evicted. No time of the file moves, and no writer comes. The coflow must fail, or give the submitted bytes.
With `--restart` nothing is sent first, and the sender is down meanwhile. `--control` leaves room in the pool. Needs root and a loop device.
"""

import contextlib
import os
import subprocess
import sys
import time

from rig import MIB, Cluster, finish

DATA = os.urandom(60 * MIB)


def run(*command):
    subprocess.run(command, check=True, capture_output=True)


with Cluster(4) as c:
    pool, point = c.dir + "/pool", c.root + "/disk"
    run("mount", "--mkdir", "-t", "tmpfs", "-o", "size=330M", "pool", pool)
    run("truncate", "--size", "300M", pool + "/image")
    run("mkfs.xfs", "-q", pool + "/image")
    run("fallocate", "--length", "300M", pool + "/image")
    run("mount", "--mkdir", "-o", "loop", pool + "/image", point)
    try:
        # The volume's journal and tables keep their place in the pool. Its free blocks have none.
        run("fstrim", point)
        c.boot(lambda host, text: text.replace("gbps = 1.0", "gbps = 0.1"))
        if "--control" not in sys.argv:
            room = os.statvfs(pool)
            run(
                "fallocate",
                "--length",
                str(room.f_bavail * room.f_frsize - 4 * MIB),
                pool + "/other-volumes",
            )
        path = c.file("disk/part", DATA)
        before = os.stat(path)
        if "--restart" in sys.argv:
            c.kill(1)
        time.sleep(0.1)
        url, status, body = c.submit(
            2, {"flows": [{"from": 0, "to": 1, "path": path, "bytes": len(DATA)}]}
        )
        time.sleep(1.5)
        if "--restart" in sys.argv:
            c.kill(0)
        # These stand for the kernel's own writeback, 30 s after the write, and for pressure on the page cache.
        with open(path, "rb") as source:
            with contextlib.suppress(OSError):
                os.fdatasync(source.fileno())
            os.posix_fadvise(source.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        if "--restart" in sys.argv:
            c.start(0)
            c.start(1)
        end = body.get("code") or c.outcome(2, url, 40)
        status, got = c.call(1, "GET", url + "/flows/0/0")
        assert os.stat(path).st_ctime_ns == before.st_ctime_ns
    finally:
        for host in list(c.daemons):
            c.kill(host)
        run("umount", point)
        run("umount", "--lazy", pool)
seen = got if status != 200 else "the submitted bytes"
if status == 200 and got != DATA:
    blocks = range(0, len(got), MIB)
    seen = "%d MiB of the submitted bytes and %d MiB of zeros" % (
        sum(got[at : at + MIB] == DATA[at : at + MIB] for at in blocks),
        sum(got[at : at + MIB] == bytes(MIB) for at in blocks),
    )
finish(
    got == DATA or (status != 200 and end.startswith("source_")),
    "the coflow ends %s, and a read gives %s" % (end, seen),
)
