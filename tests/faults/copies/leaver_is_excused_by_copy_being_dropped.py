#!/usr/bin/env python3
"""A leaver is excused for a copy whose drop the steward is already writing. Both copies then go.

Promise (copies.md, invariant 7): "A leaving host stays until live holders have all that it sent and holds."
P5: pausing a host "may cost time, never a right answer".

Steps: host 3 sends an open coflow's flow to itself, and is drained with `--move`. Two of three keepers pause for 6 s of
a host timeout of 16 s. Meanwhile the operator cancels the drain, and then runs `tagflow leave`. The owner then seals.
Expected: a host still has the flow. Came: `leave` succeeds, and the heir deletes its copy.
With --control the keepers do not pause.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from addressed import Site
from rig import finish
from rigs.open_coflows import CONTROL, found, holders, open_with_flow, read

with Site(3) as c, ThreadPoolExecutor() as pool:
    found(c, [3, 4], timeout_ms=16_000)
    url, data, path = open_with_flow(c, 4, 3, 3, size=200_000_000)
    assert c.command(3, "drain", "--move", "--wait")
    [heir] = [host for host, it in holders(c, 4, url).items() if it == "whole"]
    paused = [] if CONTROL else [host for host in range(3) if host != heir][:2]
    for host in paused:
        c.pause(host)
    assert c.command(3, "drain", "--cancel", seconds=30)
    time.sleep(1)
    leave = pool.submit(c.command, 3, "leave", seconds=40)
    time.sleep(5)
    for host in paused:
        c.wake(host)
    if said := leave.result():
        c.stop(3)
        os.unlink(path)
    c.call(4, "POST", url + "/seal")
    verdict = c.outcome(4, url, 30)
    time.sleep(2)
    reads = {host: read(c, host, url, data, timeout=50) for host in sorted(c.daemons)}
finish(
    "ok" in reads.values(),
    f"heir {heir}; leave ended: {bool(said)}; verdict {verdict}; reads: {reads}",
)
