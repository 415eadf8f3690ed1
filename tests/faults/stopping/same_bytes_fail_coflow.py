#!/usr/bin/env python3
""" "a rewrite with the same bytes" fails no coflow. A flow joins 64 files. While it is sent, each is replaced once, by an
atomic rename, with a copy of itself, 5 ms apart, as a sync tool or a repeated task commit would. At no moment has any name
other bytes. With `--control` only the last file is replaced. With `--copy` there is one file, which `cp` overwrites."""

import os
import subprocess
import sys
import time

from rig import MIB, Cluster, finish

parts = (
    [os.urandom(256 * MIB)]
    if "--copy" in sys.argv
    else [os.urandom(4 * MIB) for _ in range(64)]
)
with Cluster(3) as c:
    c.boot()
    pairs = [
        (c.file("copy-%d" % n, data), c.file("part-%d" % n, data))
        for n, data in enumerate(parts)
    ]
    url, status, _ = c.submit(
        2,
        {
            "flows": [
                {"from": 0, "to": 1, "extents": [{"path": path} for _, path in pairs]}
            ]
        },
    )
    assert status == 200
    time.sleep(0.1)
    for copy, path in pairs[-1:] if "--control" in sys.argv else pairs:
        subprocess.run(
            ["cp", copy, path], check=True
        ) if "--copy" in sys.argv else os.rename(copy, path)
        time.sleep(0.005)
    status = c.call(2, "GET", url + "?wait_ms=30000")[1]
    good = status["state"] == "complete" and c.call(1, "GET", url + "/flows/0/0") == (
        200,
        b"".join(parts),
    )
finish(good, "the coflow is %s %s" % (status["state"], status.get("failure", "")))
