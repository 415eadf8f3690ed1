#!/usr/bin/env python3
# Mechanism: the store's files
"""Adding and removing directories keeps all data, and clean restarts lose nothing.

A lone host's `segment-*` files are moved to a new directory on the same file system. Later the old directory is listed again, beside it. The host then works and restarts
cleanly, up to 15 times. No start may find its journal corrupt, or forget a coflow. `--control` empties the old directory first.
"""

import glob
import os
import shutil
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from rig import Cluster, finish


def stop():
    daemon = c.daemons.pop(0)
    daemon.terminate()
    daemon.wait()


def start(old, new):
    text = open(home + "/tagflow.toml").read()
    with open(home + "/tagflow.toml", "w") as out:
        out.write(text.replace("dir = " + old, "dir = " + new))
    c.start(0)


def complete(_):
    url = c.submit(0, {"flows": [{"from": 0, "to": 0, "path": path}]})[0]
    assert c.outcome(0, url, 20) == "complete"
    time.sleep(0.02)
    return url


with Cluster(1) as c, ThreadPoolExecutor(4) as pool:
    c.boot()
    home, path = c.home(0), c.file("a", os.urandom(5_000))
    complete(0)
    stop()
    os.mkdir(home + "/b")
    for file in glob.glob(home + "/data/segment-*"):
        shutil.move(file, home + "/b")
    start('"data"', '"b"')
    stop()
    if "--control" in sys.argv:
        shutil.rmtree(home + "/data")
    start('"b"', '["b", "data"]')
    for turn in range(15):
        urls = list(pool.map(complete, range(150)))
        stop()
        c.start(0)
        lost = sum(c.outcome(0, url, 1) != "complete" for url in urls)
        is_corrupt = "corrupt" in open(home + "/log").read()
        if lost or is_corrupt:
            break
        [c.call(0, "DELETE", url) for url in urls]
finish(
    not lost and not is_corrupt,
    f"after {turn + 1} clean restarts, {lost} complete coflows are forgotten; the log says corrupt: {is_corrupt}",
)
