#!/usr/bin/env python3
"""A read gives "one whole version of the source, or an error: never short, empty or mixed data", and a source that
changes fails the coflow, or else "the new version goes whole".

A finished, closed file is submitted while its receiver is paused. A second run of its job then rewrites it in place, and takes
3 s over that. The receiver wakes meanwhile. The coflow must fail, or have the old or the new bytes.
With --truncate the writer opens the file with O_TRUNC, as a shell's `>` does, and the receiver restarts instead.
With --control the writer has finished before the receiver is back."""

import signal
import sys
import time

from rig import MIB, Cluster, finish

OLD, NEW, TRUNCATE = b"o" * 8 * MIB, b"n" * 8 * MIB, "--truncate" in sys.argv

with Cluster(6) as c:
    c.boot()
    time.sleep(1.5)
    path = c.file("map.data", OLD)
    c.kill(1) if TRUNCATE else c.daemons[1].send_signal(signal.SIGSTOP)
    url, status, body = c.submit(0, {"flows": [{"from": 0, "to": 1, "path": path}]})
    assert status == 200, body
    with open(path, "wb" if TRUNCATE else "r+b", buffering=0) as writer:
        writer.write(NEW[: 4 * MIB])
        if "--control" in sys.argv:
            writer.write(NEW[4 * MIB :])
            writer.close()
        c.start(1) if TRUNCATE else c.daemons[1].send_signal(signal.SIGCONT)
        time.sleep(3)
        if not writer.closed:
            writer.write(NEW[4 * MIB :])
    end = c.outcome(0, url, 20)
    status, data = c.call(1, "GET", url + "/flows/0/0")
got = (
    "%d bytes, %d old and %d new" % (len(data), data.count(b"o"), data.count(b"n"))
    if status == 200
    else data["code"]
)
finish(
    end == "source_changed" or (end == "complete" and data in (OLD, NEW)),
    "the coflow is %s, and a read gives %s" % (end, got),
)
