#!/usr/bin/env python3
# Mechanism: the store's files
"""Departures are numbered afresh in each boot, so a holder takes a new one for an old one, and reads nothing back.

Promise (copies.md): "The move therefore waits until a live holder has read back each flow that this host sent".

Steps: a complete coflow's sender is drained with `--move`, the drain is cancelled, and its daemon restarts. One bit of
the receiver's copy then flips. The sender runs `tagflow leave`, and goes with its source.
Expected: the read-back finds the damage, and the source repairs it. Came: `leave` succeeds, and the flow is gone.
With --control the sender's daemon does not restart.
"""

import os
import time

from addressed import Site
from rig import finish
from rigs.open_coflows import CONTROL, flip, found, open_with_flow, read

with Site(3) as c:
    found(c, [3, 4], timeout_ms=8_000)
    url, data, path = open_with_flow(c, 0, 3, 4)
    c.call(0, "POST", url + "/seal")
    assert c.outcome(0, url, 10) == "complete"
    assert c.command(3, "drain", "--move", "--wait")
    assert c.command(3, "drain", "--cancel")
    if not CONTROL:
        c.stop(3)
        c.start(3)
    time.sleep(8)
    flip(c, 4, data)
    said = c.command(3, "leave").splitlines()[-1]
    c.stop(3)
    os.unlink(path)
    answer = read(c, 4, url, data, timeout=40)
finish(answer == "ok", f"leave said {said!r}; a read then gives {answer}")
