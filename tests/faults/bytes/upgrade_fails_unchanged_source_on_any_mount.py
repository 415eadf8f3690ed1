#!/usr/bin/env python3
# Upgrades from 2b4d0621
"""The restart that upgrades a sender from 0.5.0 fails every call that it missed, if the source is on a mounted volume.

Promise (upgrades.md): upgrades "go one host at a time, under load". sources.md: a sender that missed a call sends a
file that is unchanged, with no mount or unmount along its path.

Steps: hosts 0 to 2 are upgraded. Host 3 is stopped for its upgrade, a synced file of its is submitted, and it starts
with this release. Nothing is written, renamed or mounted. It needs tests/faults/isolate, which mounts $TMPDIR.

Expected: `complete`. Came: `source_changed`, "behind a link, directory or mount that has changed since its call".

With --control host 3 has been upgraded before, and merely restarts.
"""

import os
import sys

import rig

NEW, rig.BINARY = rig.BINARY, os.environ["TAGFLOW_OLD"]
with rig.Cluster(4) as c:
    c.boot()
    path = c.file("part", data := os.urandom(100_000))
    with open(path) as file:
        os.fsync(file)
    rig.BINARY = NEW
    for host in range(4 if "--control" in sys.argv else 3):
        c.stop(host)
        c.start(host)
        c.await_founding()
    c.stop(3)
    url, status, answer = c.submit(0, {"flows": [{"from": 3, "to": 1, "path": path}]})
    assert status == 200, answer
    c.start(3)
    end = c.call(0, "GET", url + "?wait_ms=30000")[1]
    read = c.check(1, url, data)
rig.finish(read == "ok", f"the coflow is {end['state']}: {end.get('failure')}")
