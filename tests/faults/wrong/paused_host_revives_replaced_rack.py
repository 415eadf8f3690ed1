#!/usr/bin/env python3
"""CHANGELOG.md: a rack that is replaced while its old machines run gives no coflow two verdicts.

Rack r2 of three is replaced, and its old machines run. Host 0 is paused meanwhile and misses the list. Those three are no quorum.
But host 1, which has the new list, votes for host 0 too. When hosts 0 and 1 and the old machines are cut off, each side would have four keepers.
The new machines must join once host 0 has the list.
With --control the old machines are stopped first. Needs root and nft."""

import os
import signal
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

SIZE = 2
LATE, EARLY, REPLACED = (range(rack * SIZE, (rack + 1) * SIZE) for rack in range(3))


run("ip", "link", "set", "lo", "up")
with Machines(SIZE) as c, ThreadPoolExecutor(12) as pool:
    c.write_files(range(c.count))
    for host in range(c.count):
        c.install(host)
    urls = [c.open_coflow(2) for _ in range(12)]
    time.sleep(2)

    if "--control" in sys.argv:
        for host in REPLACED:
            c.kill(host)
    c.daemons[0].send_signal(signal.SIGSTOP)
    flags = "--replace-rack", "r2", "--old-machines-destroyed"
    c.write_files([0, 1, 2, 3, 104, 105], *flags)
    c.roll_out([1, 2, 3])
    for host in REPLACED:
        c.install(host + NEW)
    time.sleep(10)
    cut([2, 3, 104, 105], [0, 1, 4, 5])
    c.daemons[0].send_signal(signal.SIGCONT)
    time.sleep(3)

    def decide(url):
        c.call(2, "POST", url + "/seal")
        near = c.outcome(2, url, 3)
        c.call(0, "POST", url + "/cancel")
        return near, c.outcome(0, url, 0)

    seen = Counter(pool.map(decide, urls))

    run("nft", "delete table ip cut")
    c.roll_out([0])
    time.sleep(8)
    for host in REPLACED:
        url = c.open_coflow(host + NEW, host)
        c.call(2, "POST", url + "/cancel")
        assert c.outcome(host + NEW, url, 20) == "cancelled"
finish(("complete", "cancelled") not in seen, "hosts 2 and 0 say %s" % dict(seen))
