#!/usr/bin/env python3
# Upgrades from bbe36f4
"""A complete coflow stays until it is released, unless it has `lease_ms` or the operator set `complete_lease_ms`. By
the changelog of 0.2.0 "that includes those on disk with the default lease".

Trigger: under 0.1.0 ($TAGFLOW_OLD) the hosts' default, `limits.lease_ms`, was not 600000 (here 6 s). The submission names no
lease. With --control the coflow is submitted after the upgrade, with the same files."""

import os
import sys
import time

import rig
from rig import Cluster, finish

NEW = rig.BINARY
rig.BINARY = os.path.abspath(os.environ["TAGFLOW_OLD"])
with Cluster(4) as c:
    c.boot(lambda host, text: text.replace("\nlease_ms = 600000", "\nlease_ms = 6000"))
    manifest = {"flows": [{"from": 0, "to": 1, "path": c.file("a", b"saved")}]}
    url = c.submit(0, manifest)[0]
    assert c.outcome(0, url, 10) == "complete"
    for host in range(c.count):
        c.kill(host)
    rig.BINARY = NEW
    for host in range(c.count):
        c.start(host)
    if "--control" in sys.argv:
        url = c.submit(0, manifest)[0]
    assert c.call(1, "GET", url + "/flows/0/0") == (200, b"saved")
    time.sleep(15)
    status, body = c.call(1, "GET", url + "/flows/0/0")
finish(
    status == 200,
    "15 s after the upgrade, the complete coflow that nobody released reads as %d %s"
    % (status, body),
)
