#!/usr/bin/env python3
"""A machine that was declared destroyed runs on, and a coflow has two verdicts.

Promise: P2, "Every host gives the same verdict". membership.md warns: "If one does run again, a verdict can be lost."

Steps, for an open coflow with a saved flow:
(split) Four hosts are cut into halves. On each side an operator declares the other half destroyed. One side seals, and
the other cancels. The cut heals.
(wipe) Of three hosts, 1 and 2 complete it while 0 is cut off. Then 2 is cut off and declared destroyed, and 1 gets an
empty disk. The owner cancels at host 0. The cut heals.
Expected: one verdict, or `unavailable`. Came: `complete` and `cancelled`.
With --control nobody is declared destroyed.
"""

import time

from addressed import Site, heal
from machines import cut
from pool import limits
from rig import finish
from rigs.mishaps import CONTROL, said


def opened(c):
    c.found(limits(call_timeout_ms=4_000))
    assert c.settled()
    url, last = c.submit(c.count - 1, {"open": True})[0], c.count - 1
    flow = {"from": last, "to": last, "path": c.file("a", b"saved")}
    assert c.call(last, "PUT", url + "/batches/0", {"flows": [flow]})[0] == 200
    return url


def declare(c, host, *others):
    if not CONTROL:
        c.command(host, "hosts", "destroyed", *others, "--wait", seconds=20)


def afterwards(c, url):
    heal()
    time.sleep(3)
    return [c.outcome(host, url, 0) for host in range(c.count)]


def split():
    with Site(4) as c:
        url = opened(c)
        cut([0, 1], [2, 3])
        declare(c, 0, 2, 3)
        declare(c, 2, 0, 1)
        sealed = said(c.call(3, "POST", url + "/seal?wait_ms=5000"))
        return [sealed, said(c.call(0, "POST", url + "/cancel"))], afterwards(c, url)


def wipe():
    with Site(3) as c:
        url = opened(c)
        cut([0], [1, 2])
        sealed = said(c.call(2, "POST", url + "/seal?wait_ms=5000"))
        c.kill(1)
        c.wipe(1)
        c.pause(2)
        heal()
        cut([2], [0, 1])
        c.wake(2)
        c.start(1)
        declare(c, 0, 2)
        return [sealed, said(c.call(0, "POST", url + "/cancel"))], afterwards(c, url)


got = {case.__name__: case() for case in (split, wipe)}
finish(
    not any(
        {"complete", "cancelled"} <= {*calls, *later} for calls, later in got.values()
    ),
    f"the seal and the cancel, and then each host after the heal: {got}",
)
