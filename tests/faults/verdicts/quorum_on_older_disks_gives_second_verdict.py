#!/usr/bin/env python3
"""guarantees.md: a verdict never changes. storage.md: "disks may leave and return in any order".

Two keepers of three have a second disk that fails. A coflow completes while the third is down. All restart: the failed
disks work again, and the others are mounted late. The owner cancels, which must leave a verdict alone.

Expected: `unavailable`, and `complete` once the disks are back. With --control they are mounted in time.
"""

import os
import sys

from device import Image
from pool import limits, until
from rig import finish
from rigs.mishaps import said
from rigs.second_disk import SecondDisk

QUORUM = [1, 2]
late = [] if "--control" in sys.argv else QUORUM
with SecondDisk(3) as c:
    c.found(limits(call_timeout_ms=5000), only=[])
    a, b = (
        [Image(f"{c.home(i)}/{it}.img", f"{c.home(i)}/{it}") for i in range(3)]
        for it in "ab"
    )
    for host in range(3):
        c.start_with(host, "ab")
    assert c.settled()
    url = c.submit(0, {"open": True})[0]
    assert until(lambda: said(c.call(0, "PUT", url, {"open": True})) == "open", 60)
    # A clean stop leaves the open coflow on both disks.
    for host in QUORUM:
        c.stop(host)
        c.start(host)
        assert c.settled()
        b[host].shut_down()
    c.stop(0)
    flows = [{"from": 1, "to": 2, "path": c.file("part", data := os.urandom(50_000))}]
    assert until(
        lambda: c.call(1, "PUT", url + "/batches/0", {"flows": flows})[0] == 200, 60
    )
    assert until(
        lambda: said(c.call(1, "POST", url + "/seal?wait_ms=3000")) == "complete", 60
    )
    for host in QUORUM:
        c.kill(host)
        b[host].detach(), b[host].mount()
    for host in late:
        a[host].detach()
    for host in range(3):
        c.start(host)
    meanwhile = said(c.call(0, "POST", url + "/cancel"))
    for host in late:
        a[host].mount()
        c.await_disks(host)
    look = lambda: (c.outcome(1, url, 0), c.check(2, url, data))
    until(lambda: look() == ("complete", "ok"), 30)
    back = look()
finish(
    meanwhile in ("complete", "unavailable") and back == ("complete", "ok"),
    f"without the disks a cancel gives {meanwhile}; verdict and read with them: {back}",
)
