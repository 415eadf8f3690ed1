#!/usr/bin/env python3
# Mechanism: the store's files
"""A backup of a drained host brings back its word that it may stop, so it leaves with sources that are a last copy.

Promise (copies.md): a leaving host stays until a live holder has read back all that it sent.

Steps: host 3 is drained with `--move --wait`, stopped and backed up. It starts, and the drain is cancelled. It sends a
flow to host 4, which runs the coflow. Host 4 dies for good, and host 3 is restored from the backup. It runs
`tagflow leave`, and goes with its source.
Expected: the leave waits until another host has fetched the flow.
With --control the backup is taken before the drain. With --cut host 3 hears no other host, and runs
`drain --move --wait` instead, ten seconds after its start.
"""

import os
import shutil
import sys
import time

from addressed import Site, heal
from machines import cut
from pool import until
from rig import finish
from rigs.open_coflows import CONTROL, found, open_with_flow, read


def back_up():
    c.stop(3)
    shutil.copytree(c.home(3) + "/data", c.dir + "/backup")
    c.start(3)
    assert c.settled()


with Site(3) as c:
    found(c, [3, 4], timeout_ms=24_000)
    if CONTROL:
        back_up()
    assert c.command(3, "drain", "--move", "--wait")
    if not CONTROL:
        back_up()
    assert c.command(3, "drain", "--cancel")
    url, data, path = open_with_flow(c, 4, 3, 4)
    c.call(4, "POST", url + "/seal")
    assert c.outcome(4, url, 10) == "complete"
    c.kill(4)
    c.wipe(4)
    c.kill(3)
    c.wipe(3)
    shutil.copytree(c.dir + "/backup", c.home(3) + "/data")
    said = None
    if "--cut" in sys.argv:
        cut([3], [0, 1, 2])
    c.start(3)
    began = time.time()
    if "--cut" in sys.argv:
        until(lambda: c.info(3).get("unmoved_coflows"), 10)
        said = c.command(3, "drain", "--move", "--wait", seconds=5)
        said or heal()
    said = (said or c.command(3, "leave", seconds=120)).splitlines()[-1]
    took = time.time() - began
    c.stop(3)
    heal()
    os.unlink(path)
    assert c.command(0, "hosts", "remove", *set(c.standings(0)) - {0, 1, 2})
    answer = read(c, 0, url, data, "?anywhere=true", timeout=60)
finish(answer == "ok", f"after {took:.1f} s: {said!r}; a read then gives {answer}")
