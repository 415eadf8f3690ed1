#!/usr/bin/env python3
# Upgrades from 2b4d0621
"""api.md: "Saved flows can be read until the release, even those of a failed coflow."

A coflow is cancelled under 0.5.0. After the upgrade, a read with `anywhere` at a third host must give its flow.
"""

import rig
from addressed import Site
from pool import until
from rigs.upgrading import upgrade

with Site(4) as c:
    c.found()
    c.settled()
    url = "/v1/coflows/" + c.call(0, "POST", "/v1/ids")[1]["id"]
    assert c.call(0, "PUT", url, {"open": True})[0] == 200
    flow = {"from": 1, "to": 2, "path": c.file("a", b"saved")}
    assert c.call(0, "PUT", url + "/batches/0", {"flows": [flow]})[0] == 200
    assert until(lambda: c.call(0, "GET", url)[1]["flows_saved"] == 1, 20)
    assert c.call(0, "POST", url + "/cancel")[1]["state"] == "failed"
    upgrade(c)
    body = c.call(3, "GET", url + "/flows/0/0?anywhere=true", timeout=100)[1]
rig.finish(body == b"saved", f"within 100 s the read gave {body}")
