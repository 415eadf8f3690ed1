#!/usr/bin/env python3
# Mechanism: the store's files
""" "Adding a directory anywhere in the list, or removing one after moving its `segment-*` files to another, keeps
all data."

An operator moves one idle host to a new disk, with both steps in one restart: adds the new directory, moves the old one's
`segment-*` files there, and takes the old one off the list. There is no fault. An earlier coflow has been released. The
complete one, whose source has been cleaned up, must be readable. `--control` restarts between the two steps.
"""

import glob
import os
import shutil
import sys
import time

from rig import MIB, Cluster, finish


def save(data):
    source = c.file("source", data)
    url, _, _ = c.submit(0, {"flows": [{"from": 0, "to": 1, "path": source}]})
    assert c.outcome(0, url, 20) == "complete"
    os.remove(source)
    return url


def stop():
    c.daemons[1].terminate()
    assert c.daemons.pop(1).wait() == 0


def start_with(directories):
    with open(c.home(1) + "/tagflow.toml", "w") as out:
        out.write(config.replace('dir = "data"', "dir = " + directories))
    c.start(1)


DATA = os.urandom(MIB)
with Cluster(4) as c:
    c.boot()
    config, new = open(c.home(1) + "/tagflow.toml").read(), c.home(1) + "/new"
    earlier, url = save(os.urandom(MIB)), save(DATA)
    c.call(0, "DELETE", earlier)
    time.sleep(8)
    stop()
    os.mkdir(new)
    if "--control" in sys.argv:
        start_with('["data", "new"]')
        time.sleep(3)
        stop()
    moved = [
        shutil.move(path, new) for path in glob.glob(c.home(1) + "/data/segment-*")
    ]
    start_with('["new"]')
    time.sleep(8)
    status, got = c.call(1, "GET", url + "/flows/0/0", timeout=25)
    left, log = sum(map(os.path.exists, moved)), open(c.home(1) + "/log").read()
finish(
    got == DATA,
    "a read gets %s; %d of %d moved segments are left; the log %s of lost data"
    % (
        status if status == 200 else got["code"],
        left,
        len(moved),
        "warns" if "lost" in log else "does not warn",
    ),
)
