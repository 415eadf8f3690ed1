#!/usr/bin/env python3
"""Four of six stable hosts are lost with their keys. No command makes the survivors' flows readable again.

Promise: failures.md, "More keepers lose state than the table allows: This costs only time while any keeper of the coflow
remembers it". membership.md admits that an old key is "the only way back".

Steps: host 1 has a complete coflow's flow from host 0, and both keep its record. Hosts 2 to 5 are destroyed. The operator
tries `hosts remove`, `hosts destroyed` for all and for each, a shorter host list, `restore accept` and restarts, and
`hosts destroyed` again.
Expected: the status and the flow can be read. Came: both stay `unavailable`, and so does a new coflow.
With --control three hosts are lost.
"""

import shutil
from pathlib import Path

from addressed import Site
from pool import limits, until
from rig import finish
from rigs.mishaps import CONTROL, said

LOST = range(3 if CONTROL else 2, 6)

with Site(6) as c:
    c.found(limits(call_timeout_ms=3_000, evict_after_ms=5_000))
    assert c.settled()
    url, data = c.save(0, 1, 10_000)
    for host in LOST:
        c.kill(host)
    for host in LOST:
        shutil.rmtree(c.home(host))
    is_back = lambda seconds: until(lambda: c.outcome(0, url, 0) == "complete", seconds)
    c.command(0, "hosts", "remove", *LOST, seconds=5)
    c.command(0, "hosts", "destroyed", *LOST, "--wait", seconds=15)
    if not is_back(3):
        for host in LOST:
            c.command(0, "hosts", "destroyed", host, seconds=5)
        hosts = Path(c.dir, "c/hosts.txt")
        hosts.write_text("".join(hosts.read_text().splitlines(True)[: -len(LOST)]))
        c.command(0, "reload", seconds=5)
        for host in list(c.daemons):
            c.stop(host)
            c.restore("accept", host)
            c.start(host)
        c.command(0, "hosts", "destroyed", *LOST, "--wait", seconds=90)
        is_back(20)
    got = (
        c.outcome(0, url, 0),
        c.check(1, url, data),
        said(c.submit(0, {"open": True})[1:]),
    )
finish(
    got[:2] == ("complete", "ok"),
    "the status is %s, a read gives %s, and a new coflow %s" % got,
)
