#!/usr/bin/env python3
"""docs/guarantees.md: pausing a host costs only time.

A sender is paused for 20 s. Clients write and close their files, submit them at a busy host, and never touch them.
That host is throttled, as by a CPU quota, unless --plain is given. All clocks are right.
Expected: all complete.
With --control each client waits for a second between its write and its call.
"""

import os
import random
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from addressed import Site
from rig import UNBOUND, finish, new_id

CONTROL, PLAIN = "--control" in sys.argv, "--plain" in sys.argv


def client(c, end, urls):
    while time.time() < end:
        time.sleep(0.3 * random.random())
        path = c.file(new_id(), os.urandom(1000))
        time.sleep(CONTROL)
        url, status, _ = c.submit(
            0, {"flows": [{"from": 5, "to": 1, "path": path}]}, UNBOUND
        )
        if status in (200, 202):
            urls.append(url)


def other_work(c, end):
    while time.time() < end:
        c.call(0, "DELETE", c.submit(0, {"open": True})[0])


with Site(6) as c:
    c.found()
    c.settled()
    urls, end = [], time.time() + 20
    c.pause(5)
    with ThreadPoolExecutor(64) as pool:
        clients = [pool.submit(client, c, end, urls) for _ in range(60)]
        clients += [pool.submit(other_work, c, end) for _ in range(4)]
        while time.time() < end and not PLAIN:
            time.sleep(0.02)
            c.pause(0)
            time.sleep(0.08)
            c.wake(0)
        for it in clients:
            it.result()
    c.wake(5)
    outcomes = Counter(c.outcome(0, url, 20) for url in urls)
finish(set(outcomes) == {"complete"}, f"coflows of untouched files: {dict(outcomes)}")
