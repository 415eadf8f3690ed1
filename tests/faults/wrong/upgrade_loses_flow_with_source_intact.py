#!/usr/bin/env python3
# Expected to fail
# Upgrades from 770b50c
"""An unchanged source is enough to repair a lost flow.

Trigger: a coflow completes under 0.2.0 or 0.1.0 ($TAGFLOW_OLD), and its receiver's disk is replaced during the stop for the
upgrade. The source has a declared `crc32c`, and is never touched. With --control the disk is replaced 5 s after the upgrade."""

import os
import shutil
import sys
import time

import rig
from rig import Cluster, finish

NEW, DATA, CRC32C = rig.BINARY, b"123456789", 0xE3069283
rig.BINARY = os.path.abspath(os.environ["TAGFLOW_OLD"])
with Cluster(6) as c:
    c.boot()
    url = c.submit(
        0,
        {"flows": [{"from": 0, "to": 1, "path": c.file("a", DATA), "crc32c": CRC32C}]},
    )[0]
    assert c.outcome(0, url, 10) == "complete"
    for daemon in c.daemons.values():
        daemon.terminate()
    for daemon in c.daemons.values():
        daemon.wait()
    rig.BINARY = NEW
    if "--control" in sys.argv:
        for host in range(c.count):
            c.start(host)
        time.sleep(5)
        c.kill(1)
    shutil.rmtree(c.home(1) + "/data")
    for host in [1] if "--control" in sys.argv else range(c.count):
        c.start(host)
    time.sleep(3)
    status, body = c.call(1, "GET", url + "/flows/0/0")
finish(
    body == DATA, "with its source unchanged, the flow reads as %d %s" % (status, body)
)
