#!/usr/bin/env python3
# Expected to fail
# Shows by chance
# Upgrades from 2b4d0621
"""Upgrading a sender fails a call with `await_senders` that its 0.5.0 answered just before it stopped.

Promise (upgrades.md): upgrades go one host at a time under load, and "flows resume from what was saved". sources.md: "To
be sure of those, submit with `await_senders`".

Steps: hosts 0 to 2 are upgraded. Host 3 answers a call, and is stopped at once with SIGTERM and upgraded. Its file never
changes. Other tasks write their own files nearby. With --control host 3 has been upgraded before, and merely restarts.
"""

import os
import sys
import time

import rig

NEW, rig.BINARY = rig.BINARY, os.environ["TAGFLOW_OLD"]
FIRST, ends = NEW if "--control" in sys.argv else rig.BINARY, []
with rig.Cluster(4) as c:
    c.boot()
    for host in range(3):
        rig.BINARY = NEW
        c.stop(host)
        c.start(host)
        c.await_founding()
    for job in range(3):
        rig.BINARY = FIRST
        c.stop(3)
        c.start(3)
        c.await_founding()
        path = c.file(f"{job}/map0/part0", os.urandom(rig.MIB) * 20)
        flows = [{"from": 3, "to": 1, "path": path}]
        url, status, answer = c.submit(0, {"flows": flows, "await_senders": True})
        assert status == 200, answer
        c.stop(3)
        time.sleep(0.1)  # Changes within 25 ms of a call do not count.
        c.file(f"{job}/map0/part1", b"")
        c.file(f"{job}/map1/part0", b"")
        rig.BINARY = NEW
        c.start(3)
        ends.append(c.outcome(0, url, 30))
rig.finish(set(ends) == {"complete"}, f"the coflows are {ends}")
