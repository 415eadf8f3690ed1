#!/usr/bin/env python3
# Upgrades from 2b4d0621
"""With copy and source gone, a read gives `data_lost`.

A coflow with two copies completes under 0.5.0. Its source is deleted, and both holders return from the upgrade with empty disks.
"""

import os
import shutil

import rig
from pool import Pool, until
from rigs.open_coflows import holders
from rigs.upgrading import upgrade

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
    upgrade(c, also=[1, second])

    def read():
        return c.call(1, "GET", url + "/flows/0/0", timeout=10)[1]

    good = until(lambda: read()["code"] == "data_lost", 8)
    rig.finish(good, f"with host {second} as the other holder, a read gives {read()}")
