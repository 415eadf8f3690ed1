#!/usr/bin/env python3
# Expected to fail
"""failures.md: after a power cut, a dead keeper's groups take no call "until it is back or declared destroyed".

Six hosts lose power. Host 5 never returns, and host 1 returns without one of its two disks. Four are sound.

Expected: `tagflow hosts destroyed 5` ends, and the cluster serves. Came: it waits until that disk is back or given up.
With --control host 1 has both disks.
"""

from device import Image
from pool import limits, until
from rig import finish
from rigs.mishaps import CONTROL, said
from rigs.open_coflows import open_with_flow
from rigs.second_disk import SecondDisk

with SecondDisk(6) as c:
    c.found(limits(call_timeout_ms=3000), only=[0, 2, 3, 4, 5])
    _, b = (Image(f"{c.home(1)}/{it}.img", f"{c.home(1)}/{it}") for it in "ab")
    c.start_with(1, "ab")
    assert c.settled()
    url = open_with_flow(c, 0, 0, 0, 1000)[0]
    for host in range(6):
        c.kill(host)
    CONTROL or b.detach()
    for host in range(5):
        c.start(host)
    ended = c.command(0, "hosts", "destroyed", 5, seconds=15) is not None
    ended and until(lambda: c.outcome(0, url, 0) == "open", 20)
    answer = c.call(0, "POST", url + "/seal?wait_ms=3000")
finish(
    said(answer) == "complete",
    f"`hosts destroyed` ended: {ended}; the seal gives {said(answer)} {answer[1].get('message', '')}",
)
