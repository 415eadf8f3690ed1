#!/usr/bin/env python3
"""Removals that every reload accepts must give no coflow two verdicts. No host is replaced.

Two racks of three are cut off, and are removed in three changes. With --control only the first is made,
and with --restarts hosts take up each list by a restart. Needs root and nft."""

import os
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from machines import Machines, cut, run
from rig import finish

if "FAULT_ISOLATED" not in os.environ:
    os.execvpe(
        "unshare",
        ["unshare", "--net", sys.executable, *sys.argv],
        dict(os.environ, FAULT_ISOLATED="1"),
    )

run("ip", "link", "set", "lo", "up")
with Machines(2) as c, ThreadPoolExecutor(12) as pool:
    c.write_files(range(6))
    for host in range(6):
        c.install(host)
    urls = [c.open_coflow(2) for _ in range(12)]
    time.sleep(2)
    cut([2, 3], [0, 1, 4, 5])
    for gone in [[4, 5]] if "--control" in sys.argv else [[4, 5], [0], [1]]:
        for host in gone:
            run("sed", "-i", "/^%d /d" % host, c.dir + "/master/hosts.txt")
        # A refusal is a right answer.
        list(pool.map(lambda it: c.call(2, "DELETE", f"/v1/hosts/{it}"), gone))
        for host in 2, 3:
            c.give_list(host)
            if "--restarts" in sys.argv:
                c.kill(host)
                c.start(host)
            else:
                c.call(host, "POST", "/v1/host/reload")
        time.sleep(3)
        if c.daemons[2].poll() is None:
            accepted = open(c.dir + "/master/hosts.txt").read()
    for host in 2, 3:
        if c.daemons[host].poll() is not None:
            open(c.home(host) + "/hosts.txt", "w").write(accepted)
            c.start(host)
    time.sleep(5)

    def decide(url):
        c.call(2, "POST", url + "/seal")
        near = c.outcome(2, url, 3)
        c.call(0, "POST", url + "/cancel")
        return near, c.outcome(0, url, 0)

    seen = Counter(pool.map(decide, urls))
finish(("complete", "cancelled") not in seen, "hosts 2 and 0 say %s" % dict(seen))
