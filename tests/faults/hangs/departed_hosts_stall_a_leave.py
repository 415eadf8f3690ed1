#!/usr/bin/env python3
# Needs a quiet machine
"""Once many hosts have come and gone, the next change of stable hosts stalls a small cluster's calls.

Promise (membership.md): "hosts can join, leave and die while coflows run".

No fault. Seven stable hosts. 200 transient machines join and are removed, as in an autoscaled pool. 300 empty
coflows are open. `tagflow leave` runs on host 6.
Expected: as in a new cluster, `leave` takes a few seconds of CPU.
Came: stewards use all of a core and answer nothing, for tens of seconds.

With --control no machine has come and gone. --departed N and --open N set the numbers.
"""

import sys
from concurrent.futures import ThreadPoolExecutor

from pool import Pool
from rig import finish


def option(name, default):
    return int(sys.argv[sys.argv.index(name) + 1]) if name in sys.argv else default


DEPARTED = 0 if "--control" in sys.argv else option("--departed", 200)

with Pool(7) as c:
    c.boot()

    def visit(name):
        host = c.join(name, 0, transient=True)
        c.kill(name)
        return host

    for first in range(100, 100 + DEPARTED, 20):
        with ThreadPoolExecutor(10) as pool:
            hosts = list(pool.map(visit, range(first, first + 20)))
        assert c.command(0, "hosts", "remove", *hosts) is not None
    for _ in range(option("--open", 300)):
        assert c.submit(0, {"open": True})[1] == 200

    def cpu():
        stats = (
            open(f"/proc/{it.pid}/stat").read().split() for it in c.daemons.values()
        )
        return sum(int(it[13]) + int(it[14]) for it in stats) / 100

    before = cpu()
    left = c.command(6, "leave", seconds=90) is not None
    used = cpu() - before
finish(left and used < 20, f"the host has left: {left}, after {used:.0f} s of CPU")
