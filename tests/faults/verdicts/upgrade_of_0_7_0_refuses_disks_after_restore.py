#!/usr/bin/env python3
# Upgrades from d0d71aff
"""This release opens the disks of 0.7.0 after a lost quorum, and knows which coflows were admitted since.

Three hosts of the old release are backed up and restored, and the operator accepts that. A coflow then completes, and its
source is deleted. Others are opened while host 2 is off. All hosts stop, and start on this release. Expected: they start,
serve the flow, and keep the others open. With --control the backups are not restored.
"""

import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from pool import limits, until
from rig import finish
from rigs.mishaps import said
from rigs.operating import sh
from rigs.upgrading import Site, upgrade

CONTROL = "--control" in sys.argv

with Site(3) as c:
    c.found(limits(call_timeout_ms=3000))
    assert c.settled()
    for host in range(3):
        c.stop(host)
        CONTROL or sh(f"cd {c.home(host)}; cp -a data old; rm -r data; mv old data")
    for host in range(3):
        c.start(host)
    if not CONTROL:
        time.sleep(2)
        c.restore("accept")
    assert c.settled()
    url, data = c.save(0, 1, 100_000, issued=True)
    c.stop(2)
    opened = [c.submit(0, {"open": True}, issued=True) for _ in range(20)]
    assert {it[2].get("state") for it in opened} == {"open"}, opened
    upgrade(c, also=[2])
    if exits := c.exits():
        finish(False, f"hosts do not start on this release: {exits}")
    until(lambda: c.check(1, url, data) == "ok", 20)
    read = c.check(1, url, data)
    assert c.settled()
    with ThreadPoolExecutor(20) as pool:
        states = Counter(pool.map(lambda it: said(c.call(2, "GET", it[0])), opened))
finish(
    read == "ok" and set(states) == {"open"},
    f"a read after the upgrade: {read}. Open coflows answer {dict(states)}",
)
