#!/usr/bin/env python3
"""Flows resume after a sender's restart. The source is closed and unchanged, on an ext4 that counts one error from before
the file was made."""

import os
import signal
import time

from machines import run
from rig import Cluster, finish

with Cluster(3) as c:
    image = c.dir + "/image"
    run("truncate", "-s", "64M", image)
    run("mkfs.ext4", image)
    run("debugfs", "-w", "-R", "ssv error_count 1", image)
    run("mount", "-o", "loop", image, c.root)
    try:
        c.boot()
        c.save(0, 1, 100)
        time.sleep(0.1)
        data = os.urandom(8 << 20)
        flow = {"from": 0, "to": 1, "path": c.file("a", data)}
        c.daemons[1].send_signal(signal.SIGSTOP)
        url = c.submit(2, {"flows": [flow]})[0]
        time.sleep(1)
        c.stop(0)
        c.start(0)
        c.daemons[1].send_signal(signal.SIGCONT)
        ends = c.outcome(2, url, 30), c.check(1, url, data)
    finally:
        run("umount", "--lazy", c.root)
finish(ends == ("complete", "ok"), "the coflow is %s, and its read is %s" % ends)
