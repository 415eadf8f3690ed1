#!/usr/bin/env python3
# Upgrades from 2b4d0621
"""F32, F23: releases roll out and back, and an accepted restore ends the wait.

Four hosts on 0.5.0 are backed up and upgraded. One is drained and taken back, which moves votes. The operator goes back to
0.5.0 and the backups, and runs `restore accept`. The cluster works. Later it is upgraded again, host by host.
Expected: each host catches up. Came: no upgraded host ever votes, though `tagflow check` passes.
`--control` deletes the `witness` files before the second upgrade. $TAGFLOW_OLD is the program of 0.5.0.
"""

import os
import sys
import time

import rig
from pool import limits
from rigs.operating import Site, sh

NEW, OLD, HOSTS = rig.BINARY, os.environ["TAGFLOW_OLD"], range(4)


def upgrade(host):
    rig.BINARY = NEW
    c.stop(host)
    c.start(host)
    return c.settles(15)


rig.BINARY = OLD
with Site(4) as c:
    c.boot(limits(call_timeout_ms=5000))
    assert c.settles()
    time.sleep(1)
    for host in HOSTS:
        sh(f"cd {c.home(host)}; cp -a data backup")
    assert all(map(upgrade, HOSTS))
    c.must(3, "drain", "--wait"), c.must(3, "drain", "--cancel")
    time.sleep(3)
    assert c.settles()

    rig.BINARY = OLD
    for host in HOSTS:
        c.stop(host)
        sh(f"cd {c.home(host)}; rm -r data; mv backup data")
    c.restore()
    for host in HOSTS:
        c.start(host)
    assert c.settles()
    url, data = c.save(0, 1, 1000)
    # The root's voters catch up at its first write.
    assert "--at-once" in sys.argv or c.call(0, "POST", "/v1/tokens")[0] < 300

    if "--control" in sys.argv:
        sh(f"rm {c.dir}/c/host-*/*witness")
    caught_up = list(map(upgrade, HOSTS))
    read, check = c.check(1, url, data), c.doctor(0)[0]
rig.finish(
    all(caught_up) and read == "ok",
    f"caught up: {caught_up}; `tagflow check` exits with {check}; a complete flow gives {read}",
)
