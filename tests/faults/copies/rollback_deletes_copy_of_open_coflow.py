#!/usr/bin/env python3
# Upgrades from 2b4d0621
"""F32, docs/upgrades.md, "Roll back": "Saved flows, verdicts and unfinished coflows stay".

An open coflow with two copies has saved a flow on both hosts. Its receiver dies, and is rerouted to a host that is down.
The hosts are rolled back to 0.5.0, one at a time, and upgraded again. The owner cancels.
Expected: the second copy's host serves the flow. Came: 0.5.0 had deleted it.
With --control the hosts are restarted on this build. $TAGFLOW_OLD is the program of 0.5.0.
"""

import os
import time

import rig
from pool import Pool, limits, until
from rigs.copies import CONTROL, holders, read, submit

NEW, OLD = rig.BINARY, os.environ["TAGFLOW_OLD"]
with Pool(8) as c:
    c.boot(limits(host_timeout_ms=300_000))
    url, data, _ = submit(c, [(1, 1)], open=True, copies=2)
    assert read(c, 1, url, 0, data) == "ok"
    time.sleep(1)
    [second] = set(holders(c, url)) - {1}
    stand_in = max({2, 3} - {second})
    c.kill(1)
    c.kill(stand_in)
    moves = {"receivers": [{"from": 1, "to": stand_in}]}
    assert c.call(0, "PUT", url + "/reroutes/0", moves)[0] == 200
    for rig.BINARY in NEW if CONTROL else OLD, NEW:
        for host in list(c.daemons):
            c.stop(host)
            c.start(host)
            assert until(lambda: c.call(0, "GET", url)[0] == 200, 60)
    assert c.call(0, "POST", url + "/cancel")[0] == 200
    good = until(lambda: read(c, second, url, 0, data) == "ok", 10)
    rig.finish(good, f"host {second} gives {read(c, second, url, 0, data)}")
