#!/usr/bin/env python3
"""A survivor that is paused during `hosts destroyed` takes the root on stale answers, and splits the survivors.

All six voters of the root die, in a cluster of nine. The true command runs on survivor A, while a third survivor stalls
for 0.3 s. A is then paused for 5 s, and the operator repeats the command on survivor B.
Expected: one cluster. Came: A wakes, counts the `NoClaim`s from before its pause, and takes the root too.
With --control A is not paused.
"""

import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import addressed
from pool import limits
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
    c.pause(third)
    declare = lambda host: c.run(host, "hosts", "destroyed", *dead, seconds=15)[0]
    with ThreadPoolExecutor(40) as pool:
        first = pool.submit(declare, a)
        time.sleep(0.3)
        CONTROL or c.pause(a)
        c.wake(third)
        second = pool.submit(declare, b)
        time.sleep(5)
        c.wake(a)
        statuses = [first.result(), second.result()]
        is_whole = c.settled(seconds=20)
        ask = lambda host: dict(
            Counter(pool.map(lambda it: c.outcome(host, it, 0), urls))
        )
        answers = {host: ask(host) for host in (a, b)}
    roots = {it: c.membership(it).get("root") for it in c.daemons}
finish(
    is_whole and all(set(it) <= {"complete", "conflict"} for it in answers.values()),
    f"the commands gave {statuses}. Roots: {roots}. Complete coflows answer {answers}",
)
