#!/usr/bin/env python3
# Mechanism: the store's files
"""`tagflow drain --wait` on a host with a new disk does not wait for the coflows that it has forgotten.

Promise (membership.md): with `--wait` a drain "returns once its coflows are released". It then says that the host "can
be removed".

Steps: host 3 has sent a flow to host 4, and the coflow is complete and unreleased. Host 3 gets an empty disk, and keeps
its key and its source. One bit of host 4's copy flips. Once host 3 has caught up, it is drained with `--wait`. If that
says so, it is removed.
Expected: the drain waits for the release, and the source repairs the flow.
With --control host 3 keeps its disk.
"""

import os

from addressed import Site
from rig import finish
from rigs.open_coflows import CONTROL, flip, found, open_with_flow, read

with Site(3) as c:
    found(c, [3, 4])
    url, data, path = open_with_flow(c, 4, 3, 4)
    c.call(4, "POST", url + "/seal")
    assert c.outcome(4, url, 10) == "complete"
    c.stop(3)
    if not CONTROL:
        c.wipe(3)
    flip(c, 4, data)
    c.start(3)
    assert c.settled()
    if said := c.command(3, "drain", "--wait", seconds=10):
        assert c.command(0, "hosts", "remove", c.info(3)["host"], "--wait")
        c.stop(3)
        os.unlink(path)
    answer = read(c, 4, url, data, timeout=60)
finish(not said and answer == "ok", f"the drain said {said!r}; a read gives {answer}")
