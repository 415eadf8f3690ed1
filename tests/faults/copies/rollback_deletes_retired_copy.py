#!/usr/bin/env python3
# Upgrades from 2b4d0621
"""F32, docs/upgrades.md, "Roll back": "Saved flows, verdicts and unfinished coflows stay".

An open coflow with two copies has saved a flow on both hosts. Its receiver dies and is rerouted, the source is cut, and
the coflow fails. The second copy's host serves the flow. The hosts are then rolled back to 0.5.0, one at a time.
Expected: the flow can still be read. Came: it is deleted, and upgrading again does not bring it back.
With --control the hosts are restarted on this build. $TAGFLOW_OLD is the program of 0.5.0.
"""

import os
import time

import rig
from pool import Pool, limits, until
from rigs.copies import CONTROL, holders, read, submit

NEW, OLD = rig.BINARY, os.environ["TAGFLOW_OLD"]
with Pool(6) as c:
    c.boot(limits(host_timeout_ms=8000))
    url, data, paths = submit(c, [(0, 1)], open=True, copies=2)

    def roll(program):
        rig.BINARY = program
        for host in list(c.daemons):
            c.stop(host)
            c.start(host)
            time.sleep(2)
        c.outcome(0, url, 0)
        return {host: read(c, host, url, 0, data, timeout=10) for host in c.daemons}

    assert read(c, 1, url, 0, data) == "ok"
    time.sleep(1)
    [second] = [it for it in holders(c, url) if it != 1]
    c.kill(1)
    os.truncate(paths[0], 1)
    time.sleep(2)
    moves = {"receivers": [{"from": 1, "to": max({2, 3} - {second})}]}
    c.call(0, "PUT", url + "/reroutes/0", moves)
    assert c.outcome(0, url, 30) == "source_changed"
    os.unlink(paths[0])
    assert c.command(0, "hosts", "remove", 1) is not None
    time.sleep(3)
    assert until(lambda: read(c, second, url, 0, data) == "ok", 10)
    back, forth = roll(NEW if CONTROL else OLD), roll(NEW)
rig.finish(
    "ok" in back.values(),
    f"host {second} served the flow. Rolled back: {back}. Upgraded again: {forth}",
)
