#!/usr/bin/env python3
"""P1, P2, and failures.md, "More keepers lose state than the table allows": a coflow that is undecided in all that is left gets
neither more batches nor a verdict, "and answers `conflict` until it is released".

The only stable host has two disks, and keeps two open coflows of transient hosts. Disk b fails, and the host goes on with disk a.
One coflow gets batch 1, from file A, and the other completes. At a restart b works again and a is dead, so the operator gives a up.
The owner sees that batch 1 is missing, adds file B as batch 1, and seals. It cancels the other coflow.

Expected: `conflict` for both. Came: `complete` with A's bytes, and `cancelled` after `complete`.
With --control the operator also runs `tagflow restore mark` and `accept`. It needs root and loop devices.
"""

import sys
import time

from addressed import Site
from device import Image
from pool import limits, until
from rig import finish
from rigs.mishaps import CONTROL, join, said

SENDER, RECEIVER = 1, 2
A, B = b"A" * 1000, b"B" * 3000


def add(url, number, name, data):
    flow = {"from": SENDER, "to": RECEIVER, "path": c.file(name, data)}
    return said(c.call(0, "PUT", f"{url}/batches/{number}", {"flows": [flow]}))


if UPGRADES := "--upgrade" in sys.argv:
    from rigs.upgrading import upgrade
with Site(1) as c:
    c.found(limits(call_timeout_ms=3_000), only=[])
    a, b = (Image(f"{c.home(0)}/{it}.image", f"{c.home(0)}/{it}", 1024) for it in "ab")
    c.start_on("a/d", "b/d")
    join(c, [SENDER, RECEIVER], transient=True)
    url, other = (c.submit(0, {"open": True})[0] for _ in range(2))
    assert add(url, 0, "first", b"0") == add(other, 0, "second", b"0") == "open"
    time.sleep(3)

    b.shut_down()
    assert add(url, 1, "A", A) == "open"
    assert until(lambda: c.call(0, "GET", url)[1]["flows_saved"] == 2, 10)
    assert said(c.call(0, "POST", other + "/seal?wait_ms=10000")) == "complete"

    c.kill(0)
    if UPGRADES:
        upgrade(c)
    a.shut_down(), b.detach(), b.mount()
    if "--unlist" in sys.argv:
        c.edit(0, lambda text: text.replace('"a/d", ', "")), c.start(0)
    else:
        c.start(0)
        print("without disk a, the complete coflow is", c.outcome(0, other, 0))
        assert c.command(0, "disk", "remove", c.home(0) + "/a/d", "--give-up")
    if CONTROL:
        c.stop(0), c.edit(0, lambda text: text.replace('"a/d", ', ""))
        c.restore("mark"), c.restore("accept"), c.start(0)
    time.sleep(3)

    second = said(c.call(0, "POST", other + "/cancel"))
    add(url, 1, "B", B)
    verdict = said(c.call(0, "POST", url + "/seal?wait_ms=20000"))
    read = c.call(RECEIVER, "GET", url + "/flows/1/0", timeout=10)[1]
    a.detach(), b.detach()
shown = (
    read["code"]
    if isinstance(read, dict)
    else f"{len(read)} bytes of {read[:1].decode()}"
)
finish(
    second != "cancelled" and (verdict != "complete" or read == B),
    f"the complete coflow is now {second}. The open one is {verdict}, and its flow of {len(B)} bytes of B gives {shown}",
)
