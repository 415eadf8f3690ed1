#!/usr/bin/env python3
"""B6: restarting a host costs time, never a right answer. guarantees.md: of two stable hosts, one may lose its state.

Host 0 of two dies for good, and host 1 restarts on its own sound disk, as after a power cut. `hosts destroyed 0` is refused
until `restore accept` and `reload` on host 1, so the operator runs those, as membership.md says.

Expected: the open coflows, whose flows are all saved on host 1, are sealed and complete, as under 0.5.0.
Came: each seal gets `conflict`, "this coflow's record has been restored", for good. Nothing was restored.

`--control` does not restart host 1. `--four` loses two hosts of four.
"""

import sys
import time

from addressed import Site
from rig import finish
from rigs.mishaps import CONTROL, said

COUNT = 4 if "--four" in sys.argv else 2
DEAD, LEFT = range(COUNT // 2), range(COUNT // 2, COUNT)
at = LEFT[0]

with Site(COUNT) as c:
    c.found()
    assert c.settled()
    urls = [c.submit(at, {"open": True})[0] for _ in range(4)]
    for url in urls:
        flow = {"from": at, "to": at, "path": c.file(url[-12:], b"x" * 100)}
        assert c.call(at, "PUT", url + "/batches/0", {"flows": [flow]})[0] == 200
    time.sleep(1)
    for host in DEAD:
        c.kill(host)
    for host in [] if CONTROL else LEFT:
        c.stop(host)
        c.start(host)
    if c.command(at, "hosts", "destroyed", *DEAD) is None:
        c.restore("accept", at)
        assert c.command(at, "hosts", "destroyed", *DEAD)
    assert c.settled()
    got = [said(c.call(at, "POST", url + "/seal?wait_ms=5000")) for url in urls]
finish(
    set(got) == {"complete"}, f"the seals of open coflows that lost nothing give {got}"
)
