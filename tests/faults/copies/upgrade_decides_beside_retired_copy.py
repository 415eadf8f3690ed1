#!/usr/bin/env python3
# Upgrades from 495d06da
"""docs/upgrades.md: verdicts and saved flows stay, and unfinished coflows resume.

An open coflow has two copies. The second copy's host goes down, and another gets a copy. The idle hosts are drained. All
are upgraded from 0.6.0, the missing one returns, the drains are cancelled, and the owner seals. It must complete.
"""

import time

import rig
from pool import Pool, limits, until
from rigs.copies import holders, read, submit
from rigs.upgrading import upgrade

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
    upgrade(c)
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
