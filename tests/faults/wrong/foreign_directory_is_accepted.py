#!/usr/bin/env python3
# Mechanism: the store's files
"""A daemon refuses to start on "another store's directory", and names it.

A host of two disks is first started while one cannot be used. It gives that up, and saves a flow on the other. The missing disk is then replaced
with one that host 1 of an earlier cluster has used. The daemon must refuse it, and the flow must survive.
With --control both disks work at the first start."""

import glob
import os
import shutil
import sys
import time

from addressed import Site
from rig import Cluster, finish


def move(c, data):
    path = c.file("source", data)
    url, _, _ = c.submit(0, {"flows": [{"from": 0, "to": 1, "path": path}]})
    assert c.outcome(0, url, 10) == "complete"
    os.remove(path)
    return url


def has(directory, data):
    return any(
        data[:500] in open(path, "rb").read()
        for path in glob.glob(directory + "/segment-[0-9]*")
    )


OURS, THEIRS = os.urandom(200_000), os.urandom(200_000)
with Cluster(4) as earlier, Site(4) as c:
    earlier.boot()
    for _ in range(3):
        earlier.kill(1)
        earlier.start(1)
    move(earlier, THEIRS)
    earlier.kill(1)
    first, second = c.dir + "/a/d", c.dir + "/b/d"
    if "--control" not in sys.argv:
        os.symlink(c.dir + "/absent/disk", c.dir + "/b")
    c.await_founding = lambda: None
    c.boot(
        lambda host, text: (
            text.replace('dir = "data"', 'dir = ["%s", "%s"]' % (first, second))
            if host == 1
            else text
        )
    )
    if "--control" not in sys.argv:
        assert c.command(1, "disk", "remove", "--give-up", second)
    assert c.settled()
    url = move(c, OURS)
    time.sleep(2)
    c.kill(1)
    if os.path.islink(c.dir + "/b"):
        os.remove(c.dir + "/b")
    for path in glob.glob(second + "/segment-*"):
        shutil.move(path, first)
    shutil.rmtree(second, ignore_errors=True)
    shutil.copytree(earlier.home(1) + "/data", second)
    c.start(1)
    refused = c.daemons[1].poll() is not None
    if not refused:
        time.sleep(10)
        status, data = c.call(1, "GET", url + "/flows/0/0", timeout=20)
    line = (
        open(c.home(1) + "/log").read().strip().split("\n")[-1]
        if refused
        else (
            "the daemon starts on another store's directory; a read of its own flow gives %s, whose bytes are %s the disk"
            % (
                "its bytes"
                if data == OURS
                else data["code"]
                if status != 200
                else "other bytes",
                "on" if has(first, OURS) else "gone from",
            )
        )
    )
finish(refused, line)
