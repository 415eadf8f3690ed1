#!/usr/bin/env python3
# Upgrades from 2b4d0621
"""upgrades.md: "saved flows, verdicts and unfinished coflows stay".

The only stable host runs 0.5.0 on disks a and b. It removes b as storage.md says, and opens a coflow afterwards. The next
restart is the upgrade, which takes b off the list and adds an empty c. Nothing has failed, and nothing is lost.
With --late, b is instead replaced in place under 0.5.0, and at the upgrade the new b is mounted a moment late.

0.5.0's journal names b just as it would a disk that was taken off the list with the latest records, so the host asks.
Expected: after the command that its error names, the coflow can be sealed. With --control no disk is added (or late) at that start.
"""

import re
import sys

import rig
from device import Image
from pool import until
from rigs.mishaps import CONTROL, join, said
from rigs.open_coflows import open_with_flow
from rigs.second_disk import SecondDisk
from rigs.upgrading import upgrade

LATE = "--late" in sys.argv
with SecondDisk(1) as c:
    c.found(only=[])
    a, b, _ = (Image(f"{c.home(0)}/{it}.img", f"{c.home(0)}/{it}") for it in "abc")
    c.start_with(0, "ab")
    join(c, [1, 2], transient=True)
    assert c.command(0, "disk", "remove", c.home(0) + "/b/d") is not None
    b.detach()
    if LATE:
        b = Image(c.home(0) + "/new.img", b.point)
        assert c.command(0, "disk", "add", c.home(0) + "/b/d") is not None
        c.await_disks(0)
    url, data, _ = open_with_flow(c, 0, 1, 2)
    c.stop(0)
    upgrade(c)
    if LATE:
        CONTROL or b.detach()
        c.start(0)
        CONTROL or b.mount()
    else:
        c.start_with(0, "a" if CONTROL else "ac")
    c.await_disks(0)
    waiting = c.call(0, "GET", url)[1]
    if named := re.search(r"`tagflow (disk remove \S+)`", waiting.get("message", "")):
        assert c.command(0, *named[1].split())
    assert until(lambda: c.outcome(0, url, 0) != "unavailable", 60)
    answer = c.call(0, "POST", url + "/seal?wait_ms=10000")
rig.finish(said(answer) == "complete", f"the seal gives {answer}")
