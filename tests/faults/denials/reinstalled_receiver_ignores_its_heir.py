#!/usr/bin/env python3
"""A drained and reinstalled receiver fails an open coflow whose flows are all on its heir.

Promise: copies.md says that the drain "returns when the host can be stopped", and that an undecided coflow's flows
"can be read at their new host after the verdict". P5: a host that returns with an empty disk "catches up".

Steps: host 3 sends an open coflow's flow to itself. It runs `drain --move --wait`, and is reinstalled with its key, so
its store and its source are gone. The owner seals. There is no fault.
Expected: `complete`. Came: the coflow fails with `source_missing`. With --control the host stays off until the verdict.
"""

import os
import time

from addressed import Site
from rig import finish
from rigs.open_coflows import CONTROL, found, open_with_flow, read

with Site(3) as c:
    found(c, [3], timeout_ms=16_000)
    url, data, path = open_with_flow(c, 0, 3, 3)
    assert c.command(3, "drain", "--move", "--wait")
    c.stop(3)
    c.wipe(3)
    os.unlink(path)
    if not CONTROL:
        c.start(3)
    time.sleep(10)
    c.call(0, "POST", url + "/seal")
    verdict = c.outcome(0, url, 30)
    reads = {host: read(c, host, url, data) for host in sorted(c.daemons)}
finish(
    verdict == "complete" and "ok" in reads.values(),
    f"verdict {verdict}; reads: {reads}",
)
