#!/usr/bin/env python3
# Upgrades from 2b4d0621
"""docs/upgrades.md: "The two releases may run together for as long as you like."

No fault. A cancelled coflow's steward has this release. Its receiver and a third host have 0.5.0 (TAGFLOW_OLD).
Expected: a read with `anywhere` at the third gives the flow, or `cancelled` as 0.5.0 does. Came: no answer.
With --control all hosts have 0.5.0, and with --new none has.
"""

import os
import sys

import rig
from addressed import Site
from pool import until

NEW = rig.BINARY
OLD = os.environ["TAGFLOW_OLD"]

with Site(4) as c:
    c.found(only=[])
    for host in range(4):
        is_new = "--new" in sys.argv or (host == 0 and "--control" not in sys.argv)
        rig.BINARY = NEW if is_new else OLD
        c.start(host)
    c.settled()
    url = "/v1/coflows/" + c.call(0, "POST", "/v1/ids")[1]["id"]
    assert c.call(0, "PUT", url, {"open": True})[0] == 200
    flow = {"from": 1, "to": 2, "path": c.file("a", b"saved")}
    assert c.call(0, "PUT", url + "/batches/0", {"flows": [flow]})[0] == 200
    assert until(lambda: c.call(0, "GET", url)[1]["flows_saved"] == 1, 20)
    assert c.call(0, "POST", url + "/cancel")[1]["state"] == "failed"
    status, body = c.call(3, "GET", url + "/flows/0/0?anywhere=true", timeout=100)
rig.finish(status != 0, f"within 100 s the read gave {body}")
