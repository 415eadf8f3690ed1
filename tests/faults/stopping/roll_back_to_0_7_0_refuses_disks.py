#!/usr/bin/env python3
# Upgrades from d0d71aff
"""docs/upgrades.md: there is no way back to 0.7.0, which refuses an upgraded disk by name and leaves it whole.

All hosts of the old release stop, and start on this one. One stage completes, with 30 files from each sender, and its
sources are deleted. All stop again, and start on the old release. Expected: each exits and names the disk's format. On
this release they then serve both old and new flows.
"""

import os

import rig
from pool import limits, until
from rigs.upgrading import NEW, OLD, Site, upgrade

with Site(3) as c:
    c.found(limits(call_timeout_ms=3000))
    assert c.settled()
    old = c.save(0, 1, 100_000)
    upgrade(c)
    assert c.settled()
    data = os.urandom(10_000)
    paths = [c.file(f"part-{n}", data) for n in range(90)]
    flows = [{"from": n % 3, "to": 1, "path": it} for n, it in enumerate(paths)]
    url = c.submit(0, {"flows": flows})[0]
    assert c.outcome(0, url, 20) == "complete"
    list(map(os.unlink, paths))
    rig.BINARY = OLD
    for host in range(3):
        c.stop(host)
    for host in range(3):
        c.start(host)
    exits = c.exits()
    rig.BINARY = NEW
    for host in range(3):
        c.kill(host)
        c.start(host)
    reads = lambda: [c.check(1, *old), c.check(1, url, data)]
    until(lambda: reads() == ["ok"] * 2, 20)
    last = reads()
rig.finish(
    sum("has disk format version 6" in it for it in exits.values()) == 3
    and last == ["ok"] * 2,
    f"the old release said {exits}. Reads on this one: {last}",
)
