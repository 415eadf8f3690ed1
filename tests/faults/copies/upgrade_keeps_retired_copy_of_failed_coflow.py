#!/usr/bin/env python3
# Upgrades from 495d06da
"""docs/upgrades.md: verdicts and saved flows stay, and unfinished coflows resume.

Under 0.6.0, an open coflow with two copies has saved a flow on both hosts. Its receiver dies and is rerouted, the source is
cut, and the coflow fails. The second copy's host serves the flow, and must after the upgrade, and after a further restart.
"""

import os
import time

import rig
from pool import Pool, limits, until
from rigs.copies import holders, read, submit
from rigs.upgrading import upgrade

with Pool(6) as c:
    c.boot(limits(host_timeout_ms=8000))
    url, data, paths = submit(c, [(0, 1)], open=True, copies=2)

    def has_no_handovers(host):
        """Step 2 of the upgrade waits for that, since a dead voter would hold up its groups."""
        left = c.call(host, "GET", "/v1/host")[1]["handovers_left"]
        return left == c.membership(host)["groups_to_move"] == 0

    def restart():
        upgrade(c)
        time.sleep(2)
        c.outcome(0, url, 0)
        return read(c, second, url, 0, data, timeout=10)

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
    assert until(lambda: all(map(has_no_handovers, c.daemons)), 120)
    assert until(lambda: read(c, second, url, 0, data) == "ok", 10)
    got = restart(), restart()
rig.finish(got == ("ok", "ok"), f"after each start, host {second} gives {got}")
