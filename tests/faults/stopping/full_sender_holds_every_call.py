#!/usr/bin/env python3
"""A sender whose data disk is full can still send, and its calls should not take 10 s each.

The daemons are another user than the producer, with no CAP_LEASE, and the source is closed. With --open they are root, and it stays open.
With --control the disk has room. It needs root."""

import subprocess
import sys
import time

from rig import Cluster, Unprivileged, finish

with (Cluster if "--open" in sys.argv else Unprivileged)(8) as c:
    c.boot()
    c.stop(0)
    disk, image = c.home(0) + "/data", c.dir + "/image"
    subprocess.run(
        f"truncate -s 1G {image}; mkfs.ext4 -q {image}; mv {disk} {disk}.0; mkdir {disk};"
        f"mount -o loop {image} {disk}; cp -a {disk}.0/. {disk}/",
        shell=True,
        check=True,
    )
    c.start(0)
    time.sleep(2)
    c.save(0, 1, 100)
    for size in [] if "--control" in sys.argv else ["1M", "1k"]:
        subprocess.run(
            ["dd", "if=/dev/zero", f"of={disk}/{size}", "bs=" + size],
            capture_output=True,
            check=False,
        )
    path, calls = c.file("a", b"hi"), []
    writer = open(path, "ab") if "--open" in sys.argv else None
    while len(calls) < 2 and all(took < 5 for _, took in calls):
        start = time.time()
        url = c.submit(2, {"flows": [{"from": 0, "to": 1, "path": path}] * 3000})[0]
        calls.append((c.outcome(2, url, 5), round(time.time() - start, 2)))
finish(
    all(end == "complete" and took < 5 for end, took in calls),
    "the coflows and their seconds: %s" % calls,
)
