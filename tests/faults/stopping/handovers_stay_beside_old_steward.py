#!/usr/bin/env python3
# Upgrades from 770b50c
# By way of c847ee3
"""upgrades.md: after each host, "wait ... for `tagflow_handovers_left` to be 0".

Coflows complete under 0.2.0. Hosts 0 to 2 go to 0.3.0 while host 3 is down. Host 3 is the first to start under this release.
With --control the others run this release too."""

import os
import sys
import time

import rig
from rig import Cluster, finish

NEW = rig.BINARY
rig.BINARY = os.path.abspath(os.environ["TAGFLOW_OLD"])
with Cluster(4) as c:
    c.boot()
    for _ in range(20):
        flow = {"from": 0, "to": 3, "path": c.file(rig.new_id(), b"saved")}
        assert c.outcome(0, c.submit(0, {"flows": [flow]})[0], 10) == "complete"
    for daemon in c.daemons.values():
        daemon.terminate()
    for daemon in c.daemons.values():
        daemon.wait()
    rig.BINARY = NEW if "--control" in sys.argv else os.environ["TAGFLOW_MIDDLE"]
    for host in range(3):
        c.start(host)
    time.sleep(3)
    rig.BINARY = NEW
    c.start(3)
    for waited in range(30):
        time.sleep(1)
        left = [c.call(it, "GET", "/v1/host")[1]["handovers_left"] for it in range(4)]
        if waited > 3 and not any(left):
            break
finish(not any(left), "after %d s, handovers_left is %s" % (waited + 1, left))
