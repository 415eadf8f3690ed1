#!/usr/bin/env python3
# Expected to fail
"""A replacement must give no coflow two verdicts, even while the old machines run.

Racks r0 and r2 are cut off from r1, and look dead. Rack r2 is replaced. The new machines wait for r0.
The operator removes r0. That ends the vigil, though r0 and the old machines are still a quorum of older coflows.
With --one each rack is one host. With --control the old machines are stopped, and with --keep r0 stays listed. Needs root and nft."""

import os
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from machines import NEW, Machines, cut, run
from rig import finish

if "FAULT_ISOLATED" not in os.environ:
    os.execvpe(
        "unshare",
        ["unshare", "--net", sys.executable, *sys.argv],
        dict(os.environ, FAULT_ISOLATED="1"),
    )

SIZE = 1 if "--one" in sys.argv else 2
REMOVED, KEPT, REPLACED = (list(range(r * SIZE, (r + 1) * SIZE)) for r in range(3))


run("ip", "link", "set", "lo", "up")
with Machines(SIZE) as c, ThreadPoolExecutor(12) as pool:
    c.write_files(range(c.count))
    for host in range(c.count):
        c.install(host)
    near, far, new = KEPT[0], REMOVED[0], [host + NEW for host in REPLACED]
    urls = [c.open_coflow(near) for _ in range(12)]
    time.sleep(2)

    cut(KEPT + new, REMOVED + REPLACED)
    if "--control" in sys.argv:
        for host in REPLACED:
            c.kill(host)
    c.write_files(
        REMOVED + KEPT + new,
        *(["--replace-rack", "r2"] if SIZE > 1 else ["--replace", "2"]),
    )
    c.roll_out(KEPT)
    for machine in new:
        c.install(machine)
    time.sleep(4)
    print(c.call(new[0], "GET", "/v1/host")[1].get("warnings"))
    if "--keep" not in sys.argv:
        for host in REMOVED:
            run("sed", "-i", "/^%d /d" % host, c.dir + "/master/hosts.txt")
        c.roll_out(KEPT + new)
    time.sleep(8)

    def decide(url):
        c.call(near, "POST", url + "/seal")
        first = c.outcome(near, url, 3)
        c.call(far, "POST", url + "/cancel")
        return first, c.outcome(far, url, 0)

    seen = Counter(pool.map(decide, urls))
finish(
    ("complete", "cancelled") not in seen,
    "hosts %d and %d say %s" % (near, far, dict(seen)),
)
