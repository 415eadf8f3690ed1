#!/usr/bin/env python3
"""A complete coflow stays until it is released, unless it has `lease_ms` or the operator set `complete_lease_ms`.

Under 0.1.0 the hosts' default, `limits.lease_ms`, was 6 s. The submission names no lease."""

import time

from old_disks import Upgraded
from rig import finish


def prepare():
    manifest = {"flows": [{"from": 0, "to": 1, "path": c.file("a", b"saved")}]}
    url = c.submit(0, manifest)[0]
    assert c.outcome(0, url, 10) == "complete"
    for host in range(c.count):
        c.kill(host)
    return url


with Upgraded(4) as c:
    url = c.left_by_old_release(
        prepare,
        lambda _, text: text.replace("\nlease_ms = 600000", "\nlease_ms = 6000"),
    )
    for host in range(c.count):
        c.start(host)
    assert c.call(1, "GET", url + "/flows/0/0") == (200, b"saved")
    time.sleep(15)
    status, body = c.call(1, "GET", url + "/flows/0/0")
finish(
    status == 200,
    "15 s after the upgrade, the complete coflow that nobody released reads as %d %s"
    % (status, body),
)
