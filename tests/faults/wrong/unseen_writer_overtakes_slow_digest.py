#!/usr/bin/env python3
"""A source's bytes must be left alone only until its call is answered. No fault.

The root is on ramfs, which grants no leases. A source has two files, and the second takes 4 s to open (fanotify). At the answer its producer
rewrites half of that one, and the rest after the verdict. The coflow must fail, or have the old bytes. With --control it writes nothing. It needs root."""

import os
import subprocess
import sys
import time

from rig import Cluster, delay_openings, finish

with Cluster(3) as c:
    subprocess.run(["mount", "-t", "ramfs", "none", c.root], check=True)
    c.boot()
    time.sleep(1.5)
    paths = [c.file(name, b"oooo") for name in "ab"]
    with open(paths[1], "r+b") as writer:
        delay_openings(paths[1:], 4)
        flow = {"from": 0, "to": 1, "extents": [{"path": it} for it in paths]}
        url, status, body = c.submit(2, {"flows": [flow]})
        assert status == 200, body
        if "--control" not in sys.argv:
            os.pwrite(writer.fileno(), b"nn", 0)
        c.outcome(2, url, 15)
        os.pwrite(writer.fileno(), b"nn", 2)
    end, data = c.outcome(2, url, 90), c.call(1, "GET", url + "/flows/0/0")[1]
    subprocess.run(["umount", "--lazy", c.root], check=True)
finish(
    end == "source_changed" or (end, data) == ("complete", b"o" * 8),
    "the coflow is %s, and a read gives %r" % (end, data),
)
