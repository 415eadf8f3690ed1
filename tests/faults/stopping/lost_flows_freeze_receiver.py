#!/usr/bin/env python3
"""Flows that are lost for good give `data_lost`, and hold up no other coflow. A complete coflow has 40,000 tiny flows to
one host. Its scratch directory is used again: half of the sources are overwritten and half deleted (with `--control`, all are
deleted). Then the receiver's disk is replaced. Nobody reads. For 40 s, small coflows of another job to that host must each end within 2 s."""

import os
import shutil
import sys
import time

from rig import Cluster, finish

FLOWS, times = 40_000, []
with Cluster(6) as c:
    c.boot()
    paths = [c.file("a", b"a" * 100), c.file("b", b"b" * 100)]
    url, _, _ = c.submit(
        2,
        {
            "shuffles": [
                {
                    "senders": [
                        {"host": 0, "path": paths[n % 2]} for n in range(FLOWS)
                    ],
                    "receivers": [{"host": 1}],
                }
            ]
        },
    )
    assert c.outcome(2, url, 60) == "complete"
    os.unlink(paths[0])
    os.unlink(paths[1]) if "--control" in sys.argv else os.rename(
        c.file("new", b"B" * 100), paths[1]
    )
    c.kill(1)
    shutil.rmtree(c.home(1) + "/data")
    c.start(1)
    until = time.time() + 40
    while time.time() < until:
        began = time.time()
        other, _, _ = c.submit(
            3, {"flows": [{"from": 4, "to": 1, "path": "tagflow:filler"}]}
        )
        times.append((c.outcome(3, other, 65), round(time.time() - began, 1)))
        time.sleep(0.5)
late = [it for it in times if it[0] != "complete" or it[1] > 2]
finish(
    not late,
    "of %d small coflows, these were held up, with their seconds: %s"
    % (len(times), late),
)
