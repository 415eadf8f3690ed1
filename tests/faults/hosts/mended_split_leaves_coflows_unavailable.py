#!/usr/bin/env python3
"""Survivors that are paused in turns must not each take a destroyed root, since no remedy mends that.

The first then loses its journal files, as the warning of a split would have it. Old coflows must answer within 45 s.
With --control there is no pause, and the journal is deleted too.
"""

import glob
import os
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import addressed
from pool import limits, until
from rig import finish
from rigs import operating

CONTROL = "--control" in sys.argv


class Site(addressed.Site, operating.Site):
    pass


with Site(9) as c:
    c.found(limits(call_timeout_ms=3000))
    c.token()
    assert c.settled()
    dead = c.membership(0)["root"]
    a, b, third = [it for it in range(9) if it not in dead]
    urls = [c.save(a, b, 1000, issued=True)[0] for _ in range(20)]
    time.sleep(1.5)
    for host in dead:
        c.kill(host)
    for host in a, b, third:
        c.restore("accept", host)
    declare = lambda host: c.run(host, "hosts", "destroyed", *dead, seconds=15)
    for awake, asleep in ([a], [b, third]), ([b, third], [a]):
        for host in [] if CONTROL else asleep:
            c.pause(host)
        for host in awake:
            c.wake(host)
        declare(awake[0])
    c.wake(a)
    # A command that has failed is repeated.
    is_one = until(lambda: declare(b)[0] == 0, 60) and c.settled(seconds=90)
    with ThreadPoolExecutor(40) as pool:
        c.stop(a)
        for path in glob.glob(c.home(a) + "/data/segment-journal-*"):
            os.unlink(path)
        c.start(a)
        is_whole = c.settled(seconds=25)
        ask = lambda: list(pool.map(lambda it: c.call(b, "GET", it)[1], urls))
        stuck = lambda: [
            it["message"] for it in ask() if it.get("code") == "unavailable"
        ]
        until(lambda: not stuck(), 45)
        left = stuck()
    warnings = [c.info(it)["warnings"] for it in c.daemons]
finish(
    is_one and is_whole and not left,
    f"settled: {is_one}, then {is_whole}; warnings {warnings}; {len(left)} of 20 unavailable: {Counter(left).most_common(2)}",
)
