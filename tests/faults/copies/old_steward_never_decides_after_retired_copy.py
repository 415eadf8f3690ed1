#!/usr/bin/env python3
# Upgrades from 2b4d0621
"""F32, docs/upgrades.md: two releases "may run together", and across a rollback "unfinished coflows stay". A6.

An open coflow has two copies. The second copy's host goes down, and another gets a copy. The idle hosts are drained.
The hosts are rolled back to 0.5.0 in turn, the missing one returns, the drains are cancelled, and the owner seals.
Expected: `complete`, since two live hosts have the flow. Came: it stays `running`, with every host up and healthy.
With --control the hosts restart on this build, and with --old they all run 0.5.0 throughout. Both pass.
$TAGFLOW_OLD is the program of 0.5.0.
"""

import os
import sys
import time

import rig
from pool import Pool, limits, until
from rigs.copies import CONTROL, holders, read, submit

OLD = os.environ["TAGFLOW_OLD"]
if "--old" in sys.argv:
    rig.BINARY = OLD
with Pool(6) as c:
    c.boot(limits(host_timeout_ms=8000))
    url, data, _ = submit(c, [(1, 1)], at=1, open=True, copies=2)
    assert read(c, 1, url, 0, data) == "ok"
    time.sleep(1)
    [second] = set(holders(c, url, 1)) - {1}
    c.kill(second)
    assert until(lambda: set(holders(c, url, 1)) - {1, second}, 20)
    idle = set(c.daemons) - set(holders(c, url, 1))
    for host in idle:
        c.command(host, "drain")
    if not CONTROL:
        rig.BINARY = OLD
    for host in sorted(c.daemons, key=lambda it: it == 1):
        c.stop(host)
        c.start(host)
        time.sleep(0.7)
    c.outcome(1, url, 2)
    c.start(second)
    time.sleep(2)
    for host in idle:
        c.command(host, "drain", "--cancel")
    assert c.call(1, "POST", url + "/seal")[0] == 200
    verdict, listed = c.outcome(1, url, 40), holders(c, url, 1)
rig.finish(
    verdict == "complete",
    f"a wait of 40 s after the seal gives {verdict}; holders: {listed}",
)
