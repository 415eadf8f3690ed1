#!/usr/bin/env python3
"""P3: after a sender restarts, its flows resume. docs/sources.md: "a restart of the daemon fails no file of the present mount".

A producer writes four partitions at aligned offsets, syncs the file and closes it. On ext4 it preallocates the file. On XFS it only
seeks past the gaps. The sender has the file open for two seconds, and is then restarted cleanly. No write has failed, and nothing is remounted.
`--control` fills the gaps. It needs root and a loop device.
"""

import os
import signal
import sys
import time
from pathlib import Path

from device import run
from rig import MIB, Cluster, finish

GAP = 0 if "--control" in sys.argv else 20_000

with Cluster(3) as c:
    run("truncate", "--size", "400M", c.dir + "/image")
    run("mkfs.xfs", "-q", c.dir + "/image")
    run("mount", "--mkdir", "-o", "loop", c.dir + "/image", c.root + "/xfs")
    c.boot()
    c.daemons[1].send_signal(signal.SIGSTOP)
    urls = {}
    for name in ("preallocated", "xfs/sparse"):
        with open(f"{c.root}/{name}", "wb", buffering=0) as out:
            if name == "preallocated":
                os.posix_fallocate(out.fileno(), 0, 4 * MIB)
            for partition in range(4):
                out.seek(partition * MIB)
                out.write(os.urandom(MIB - GAP))
            os.fsync(out.fileno())
        urls[name] = c.submit(0, {"flows": [{"from": 0, "to": 1, "path": out.name}]})[0]
    time.sleep(2)
    c.stop(0)
    c.start(0)
    c.daemons[1].send_signal(signal.SIGCONT)
    ends = {
        name: (c.outcome(0, url, 30), c.check(1, url, Path(c.root, name).read_bytes()))
        for name, url in urls.items()
    }
    c.kill(0)
    run("umount", c.root + "/xfs")
finish(set(ends.values()) == {("complete", "ok")}, f"after the restart: {ends}")
