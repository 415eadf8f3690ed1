#!/usr/bin/env python3
# Upgrades from 2b4d0621
"""Beside 0.5.0, a source that names an open ordinary coflow's saved flow neither completes nor fails.

Promise (A6, C26): every admitted coflow makes progress within a bounded wait, and a flow is awaited for the host timeout.
upgrades.md: two releases may run together. This release alone completes it, and 0.5.0 alone fails it in a host timeout.

Steps: an open coflow of steward 0 saves a flow on host 1, which runs 0.5.0. With --steward host 0 does instead.
Host 2 is to send that flow. The host timeout is 8 s. No fault.

Expected: a verdict. Came: `running` after five host timeouts, with no trouble.

With --control every host runs this release.
"""

import os
import sys

import rig
from pool import limits
from rigs.open_coflows import CONTROL, open_with_flow

NEW, rig.BINARY = rig.BINARY, os.environ["TAGFLOW_OLD"]
older = None if CONTROL else 0 if "--steward" in sys.argv else 1
with rig.Cluster(4) as c:
    c.boot(limits(host_timeout_ms=8000))
    rig.BINARY = NEW
    for host in {0, 1, 2, 3} - {older}:
        c.stop(host)
        c.start(host)
        c.await_founding()
    url = open_with_flow(c, 0, 3, 1)[0]
    flow = {"from": 2, "to": 3, "path": f"tagflow:flow/{url.split('/')[-1]}/0/0"}
    onward, status, body = c.submit(3, {"flows": [flow]})
    assert status == 200, body
    end = c.outcome(3, onward, 40)
rig.finish(end != "running", f"the coflow that sends the saved flow is {end}")
