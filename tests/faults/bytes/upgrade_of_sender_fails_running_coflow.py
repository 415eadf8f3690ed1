#!/usr/bin/env python3
# Upgrades from 495d06da
"""docs/upgrades.md: an unfinished coflow resumes if the old release has logged its sources' sums.

Host 3 hears a call with `await_senders` under 0.6.0, and begins to send an unsynced file. The file never changes. Other
tasks write their own files nearby during the upgrade.
"""

import os
import time

import rig
from rigs.upgrading import upgrade

with rig.Cluster(4) as c:
    c.boot()
    path = c.file("job/map0/part0", data := os.urandom(rig.MIB) * 250)
    flows = [{"from": 3, "to": 1, "path": path}]
    # Beside a writer, 0.6.0 logs the sum before it answers, however busy the machine is.
    with open(path, "r+b"):
        url, status, answer = c.submit(0, {"flows": flows, "await_senders": True})
    assert status == 200, answer
    time.sleep(0.7)
    c.stop(3)
    c.file("job/map0/part1", b"")
    c.file("job/map1/part0", b"")
    upgrade(c, also=[3])
    end = c.call(0, "GET", url + "?wait_ms=30000")[1]
    read = c.check(1, url, data)
rig.finish(read == "ok", f"the coflow is {end['state']}: {end.get('failure')}")
