#!/usr/bin/env python3
# Expected to fail
# Upgrades from 2b4d0621
"""Promise (docs/upgrades.md): two releases may run together.

An open ordinary coflow has saved a flow on host 1, which runs 0.5.0. A late source of host 2 names that flow. It should
be sent at once, and waits until the first coflow is sealed.

With --control every host runs this release.
"""

import os

import rig
from rigs.open_coflows import CONTROL, open_with_flow

NEW, rig.BINARY = rig.BINARY, os.environ["TAGFLOW_OLD"]
with rig.Cluster(4) as c:
    c.boot()
    rig.BINARY = NEW
    for host in range(4) if CONTROL else (0, 2, 3):
        c.stop(host)
        c.start(host)
        c.await_founding()
    url = open_with_flow(c, 0, 3, 1)[0]
    path = f"tagflow:flow/{url.split('/')[-1]}/0/0"
    flow = {"from": 2, "to": 3, "path": path, "late": True}
    onward, status, body = c.submit(3, {"flows": [flow]})
    assert status == 200, body
    before = c.outcome(3, onward, 10)
    c.call(0, "POST", url + "/seal")
    after = c.outcome(3, onward, 30)
rig.finish(
    before == "complete",
    f"the late source's coflow is {before} before the other's seal, and {after} after it",
)
