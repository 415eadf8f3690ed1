"""A file on tmpfs that is changed through a map, after a call that its sender has missed."""

import mmap
import os
import signal

from rig import Cluster, finish
from rigs.field import own_mounts, run

OLD, NEW = os.urandom(10_000), os.urandom(10_000)


def map_after_missed_call(flags):
    own_mounts()
    with Cluster(6) as c:
        run("mount", "-t", "tmpfs", "none", c.root)
        c.boot()
        c.save(0, 1, 1)
        path = c.file("part", OLD)
        c.daemons[0].send_signal(signal.SIGSTOP)
        url = c.submit(1, {"flows": [{"from": 0, "to": 1, "path": path}]})[0]
        descriptor = os.open(path, os.O_RDWR | flags)
        with open(descriptor, "r+b") as file, mmap.mmap(file.fileno(), 0) as view:
            assert view[:] == OLD
            view[:] = NEW
        c.daemons[0].send_signal(signal.SIGCONT)
        if (end := c.outcome(1, url, 30)) == "complete":
            end = c.check(1, url, OLD)
        run("umount", "--lazy", c.root)
    finish(end == "source_changed", f"the coflow ends {end}")
