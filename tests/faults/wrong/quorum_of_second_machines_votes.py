#!/usr/bin/env python3
"""P5: two hosts of three are paused, and their keys start on empty disks at new addresses. The old machines are still a quorum.

So the new ones must wait, and go on only after `tagflow restore accept`.
"""

import shutil
from pathlib import Path

from addressed import Site, at
from pool import limits, until
from rig import finish

with Site(3) as c:
    c.found(limits(call_timeout_ms=5000), only=[])
    for old in 1, 2:
        shutil.copytree(c.home(old), c.home(old + 2), ignore=lambda *_: ["founder"])
    for host in range(3):
        c.start(host)
    url, _ = c.save(0, 0, 10)
    hosts = Path(c.dir, "c/hosts.txt")
    hosts.write_text(hosts.read_text().replace(at(1), at(3)).replace(at(2), at(4)))
    for old in 1, 2:
        c.pause(old)
    for new in 3, 4:
        c.start(new)
    is_told = until(
        lambda: all("restore accept" in str(c.info(it)) for it in (3, 4)), 15
    )
    before = c.outcome(0, url, 0)
    for old in 1, 2:
        c.kill(old)
        c.restore(host=old + 2)
    got = (
        is_told,
        before,
        c.settled(),
        c.outcome(3, url, 0),
        "restore accept" in str(c.info(3)),
    )
finish(
    got == (True, "unavailable", True, "complete", False),
    f"told, before, settled, after, still told: {got}",
)
