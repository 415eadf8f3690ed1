#!/usr/bin/env python3
"""guarantees.md: a verdict never changes. storage.md: "disks may leave and return in any order".

As quorum_on_older_disks_gives_second_verdict.py: keepers 1 and 2 of three have a coflow's `complete` only on their disk a, and
all restart without those. The operator follows the error's advice on host 1 alone, whose disk is dead. Host 2's is only late, so
just one keeper has lost state. The owner cancels, which must leave a verdict alone. Host 2's disk is then mounted.

Expected: `unavailable`, and then `complete`. With --control host 2's disk is mounted before the give-up.
With --both host 2 gives its disk up too, once host 1 has caught up. Expected: `conflict`.
With --wiped host 1 has two empty disks, and nothing is given up.
"""

import os
import sys

from device import Image
from pool import limits, until
from rig import finish
from rigs.mishaps import said
from rigs.second_disk import SecondDisk

QUORUM = [1, 2]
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
    for host in QUORUM:
        a[host].detach()
    if "--wiped" in sys.argv:
        b[1].detach()
        for it in "ab":
            Image(f"{c.home(1)}/new-{it}.img", f"{c.home(1)}/{it}")
    for host in range(3):
        c.start(host)
    give_up = lambda host: c.command(
        host, "disk", "remove", c.home(host) + "/a/d", "--give-up"
    )
    if "--control" in sys.argv:
        a[2].mount(), c.await_disks(2)
    if "--wiped" not in sys.argv:
        assert give_up(1) is not None
    c.settled(seconds=5)
    if "--both" in sys.argv:
        assert give_up(2) is not None
    meanwhile = said(c.call(0, "POST", url + "/cancel"))
    if "--both" in sys.argv:
        finish(meanwhile in ("conflict", "complete"), f"a cancel gives {meanwhile}")
    if "--control" not in sys.argv:
        a[2].mount(), c.await_disks(2)
    look = lambda: [c.outcome(host, url, 0) for host in range(3)]
    until(lambda: look() == ["complete"] * 3, 60)
    back = look()
finish(
    meanwhile in ("complete", "unavailable") and back == ["complete"] * 3,
    f"a cancel of the complete coflow gives {meanwhile}; with host 2's disk back: {back}",
)
