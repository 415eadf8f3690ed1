#!/usr/bin/env python3
"""Stable hosts whose only journals are mounted late deny complete coflows, also once every disk is back.

Promise (storage.md): "disks may leave and return in any order". guarantees.md: a verdict never changes, and saved flows
can be read until the release.

Steps: three stable hosts, and a fourth that was made transient and runs on. The stable ones get a second disk, and at
that restart their first is mounted a few seconds late. No disk is lost, damaged or given up.

Expected: `unavailable` meanwhile, and then every coflow as it was. With --control the disks are mounted in time.
With --quiet nobody asks about the coflows while the disks are away.
"""

import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from pool import until
from rig import finish
from rigs.second_disk import SecondDisk

STABLE = range(3)
late = [] if "--control" in sys.argv else STABLE


def look():
    return Counter(
        (c.outcome(0, url, 0), c.check(to, url, data)) for to, url, data in saved
    )


def is_good():
    return set(look()) == {("complete", "ok")}


with SecondDisk(4) as c:
    old = c.found_on_a()
    assert c.command(0, "hosts", "transient", 3, "--wait")
    assert c.settled()
    saved = [(n % 4, *c.save((n + 1) % 3, n % 4, 5000)) for n in range(8)]
    for host in STABLE:
        c.stop(host)
    for host in late:
        old[host].detach()
    for host in STABLE:
        c.start_with(host, "ab")
    c.settled(seconds=8)
    time.sleep(3)  # How late the disks are.
    asked = [] if "--quiet" in sys.argv else saved
    with ThreadPoolExecutor(8) as askers:
        meanwhile = set(askers.map(lambda it: c.outcome(0, it[1], 0), asked))
    for host in late:
        old[host].mount()
        c.await_disks(host)
    c.settled()
    until(is_good, 30)
    back = dict(look())
    for host in range(4):
        c.stop(host)
    for host in range(4):
        c.start(host)
    good, again = until(is_good, 30), dict(look())
finish(
    good and meanwhile <= {"complete", "unavailable"} and back == again,
    f"without the disks: {meanwhile}; verdicts and reads with them: {back}; after a restart of all: {again}",
)
