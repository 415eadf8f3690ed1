#!/usr/bin/env python3
# Expected to fail
# Upgrades from 2b4d0621
"""Beside a holder that runs 0.5.0, a lost flow gives a passing `unavailable` that blames a sound disk.

Promise: with copy and source gone, a read gives `data_lost`. upgrades.md: two releases may run together.

Steps: a coflow with two copies completes. Its source is deleted, and both holders return with empty disks.
The second runs 0.5.0. With --control it runs this release.
"""

import os
import shutil
import sys

import rig
from pool import Pool, until
from rigs.open_coflows import holders

with Pool(6) as c:
    c.boot()
    path = c.file("a", os.urandom(100_000))
    url = "/v1/coflows/" + c.call(2, "POST", "/v1/ids")[1]["id"]
    c.call(2, "PUT", url, {"flows": [{"from": 0, "to": 1, "path": path}], "copies": 2})
    assert c.outcome(2, url, 20) == "complete"
    (second,) = set(holders(c, 2, url)) - {1}
    os.unlink(path)
    for host in 1, second:
        c.kill(host)
        shutil.rmtree(c.home(host) + "/data")
    for host in 1, second:
        if host == second and "--control" not in sys.argv:
            rig.BINARY = os.environ["TAGFLOW_OLD"]
        c.start(host)

    def read():
        return c.call(1, "GET", url + "/flows/0/0", timeout=10)[1]

    good = until(lambda: read()["code"] == "data_lost", 8)
    rig.finish(good, f"with host {second} as the other holder, a read gives {read()}")
