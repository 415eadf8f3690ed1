#!/usr/bin/env python3
# Needs a quiet machine
# Upgrades from c847ee3
"""An upgrade fails no coflow (docs/upgrades.md).

Under c847ee3, host 1 sends an open coflow four batches of 90,000 single flows, and a second open coflow has one flow. All hosts are then
upgraded. One more flow is added to each coflow, and both are sealed. Both must complete. With `--control` the hosts restart as c847ee3."""

import os
import sys

import rig
from rig import Cluster, finish

NEW, rig.BINARY = rig.BINARY, os.environ["TAGFLOW_OLD"]


def add(url, number, count, sender=1, receiver=2):
    flows = [{"from": sender, "to": receiver, "path": path}] * count
    return c.call(0, "PUT", "%s/batches/%d" % (url, number), {"flows": flows})


with Cluster(3) as c:
    c.boot(lambda host, text: text.replace("gbps = 1.0", "gbps = 25.0"))
    path = c.file("a", b"data")
    large, small = [c.submit(0, {"open": True})[0] for _ in range(2)]
    assert all(add(large, number, 90_000)[0] == 200 for number in range(4))
    assert add(small, 0, 1)[0] == 200
    while c.call(0, "GET", large + "?wait_ms=1000")[1]["flows_saved"] < 360_000:
        pass
    rig.BINARY = rig.BINARY if "--control" in sys.argv else NEW
    for host in range(3):
        c.kill(host)
    for host in range(3):
        c.start(host)
    assert [c.outcome(0, url, 3) for url in (large, small)] == ["open"] * 2
    answers = [add(small, 9, 1, 2, 1), add(large, 9, 1)]
    for url in small, large:
        c.call(0, "POST", url + "/seal")
    states = [c.outcome(0, url, 60) for url in (small, large)]
finish(
    states == ["complete"] * 2,
    "the small and the large coflow end as %s: %s"
    % (states, [it[1].get("message") for it in answers]),
)
