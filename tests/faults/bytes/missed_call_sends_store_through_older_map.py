#!/usr/bin/env python3
# Expected to fail
"""A file is submitted while its producer has it mapped for writing, and its sender is paused. After the answer the producer
stores to the same pages, which moves no time, and leaves. The coflow should fail, and completes with the later bytes.
journal/bytes-of-the-call.md says why no sender can tell. With --control the sender is not paused."""

import mmap
import os
import signal
import sys

from rig import Cluster, finish

OLD, NEW = os.urandom(10_000), os.urandom(10_000)

with Cluster(6) as c:
    c.boot()
    path = c.file("part", bytes(len(OLD)))
    if "--control" not in sys.argv:
        c.daemons[0].send_signal(signal.SIGSTOP)
    with open(path, "r+b") as file, mmap.mmap(file.fileno(), 0) as view:
        # A writeback in between would show the second store.
        for _ in range(5):
            view[:] = OLD
            before = os.stat(path).st_ctime_ns
            url = c.submit(1, {"flows": [{"from": 0, "to": 1, "path": path}]})[0]
            view[:] = NEW
            if os.stat(path).st_ctime_ns == before:
                break
    c.daemons[0].send_signal(signal.SIGCONT)
    end, read = c.outcome(1, url, 30), c.check(1, url, OLD)
finish(
    read in ("ok", "source_changed"), f"the coflow is {end}, and a read gives {read}"
)
