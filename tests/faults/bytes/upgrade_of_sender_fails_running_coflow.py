#!/usr/bin/env python3
# Upgrades from 2b4d0621
"""Upgrading a sender from 0.5.0 fails a coflow that it was sending, even one with `await_senders`.

Promise (upgrades.md): upgrades go one host at a time under load, and "flows resume from what was saved".

Steps: hosts 0 to 2 are upgraded. Host 3 hears a call with `await_senders`, and begins to send an unsynced file. It is
then upgraded. The file never changes. Other tasks write their own files nearby, and 0.5.0 has left no sum.

Expected: `complete`. Came: `source_changed`, which advises `await_senders`.

With --control host 3 has been upgraded before, and merely restarts.
"""

import os
import sys
import time

import rig

NEW, rig.BINARY = rig.BINARY, os.environ["TAGFLOW_OLD"]
with rig.Cluster(4) as c:
    c.boot()
    rig.BINARY = NEW
    for host in range(4 if "--control" in sys.argv else 3):
        c.stop(host)
        c.start(host)
        c.await_founding()
    path = c.file("job/map0/part0", data := os.urandom(rig.MIB) * 250)
    flows = [{"from": 3, "to": 1, "path": path}]
    url, status, answer = c.submit(0, {"flows": flows, "await_senders": True})
    assert status == 200, answer
    time.sleep(0.7)
    c.stop(3)
    c.file("job/map0/part1", b"")
    c.file("job/map1/part0", b"")
    c.start(3)
    end = c.call(0, "GET", url + "?wait_ms=30000")[1]
    read = c.check(1, url, data)
rig.finish(read == "ok", f"the coflow is {end['state']}: {end.get('failure')}")
