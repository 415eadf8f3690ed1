#!/usr/bin/env python3
"""While transient hosts come and go, a dead stable host is not evicted, so its groups stay a voter short.

Promise (membership.md): a host that "Is silent for `limits.evict_after_ms`: It is evicted: its groups move, and
`GET /v1/hosts` omits it".

Steps: eight stable hosts, with `evict_after_ms` of 20 s. Hosts 6 and 7 are killed. Three transient hosts join each
second, and each leaves 4 s later. By default that is like 12 joins a minute, of hosts that stay for a minute. With
--control none joins.

Expected: both are evicted after about 22 s. Came: after four times `evict_after_ms`, a dead host is still active."""

import shutil
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from addressed import Site
from pool import limits, until
from rig import finish


def visit(machine):
    c.machine(machine, token, range(6), transient=True)
    c.start(machine)
    time.sleep(4)
    c.command(machine, "leave", seconds=10)
    c.stop(machine)
    shutil.rmtree(c.home(machine))


def active():
    return [host for host in (6, 7) if c.standings(0)[host] == "active"]


with Site(8) as c:
    c.found(limits(evict_after_ms=20_000))
    assert c.settled()
    token = c.token()
    c.kill(6)
    c.kill(7)
    began = time.time()
    with ThreadPoolExecutor(64) as pool:
        for turn in range(240):
            if "--control" not in sys.argv:
                pool.submit(visit, 8 + turn)
            if until(lambda: not active(), began + (turn + 1) / 3 - time.time()):
                break
        took, left = time.time() - began, active()
finish(
    not left,
    "%.0f s after hosts 6 and 7 died, these of them are still active: %s"
    % (took, left),
)
