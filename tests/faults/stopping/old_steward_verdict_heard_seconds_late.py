#!/usr/bin/env python3
# Upgrades from c847ee3
"""From 0.1 s after a verdict, a receiver serves its saved flows with no keeper at all, until it restarts.
In the middle of a rollout, host 1 is upgraded and the steward, host 0, is not. An open coflow's batch is saved, and it is sealed 7 s
later. A second after the verdict every other host stops. With --control no host is upgraded, and with --new all are."""

import os
import sys
import time

import rig

NEW, OLD = rig.BINARY, os.path.abspath(os.environ["TAGFLOW_OLD"])
upgraded = [] if "--control" in sys.argv else range(6) if "--new" in sys.argv else [1]
with rig.Cluster(6) as c:
    rig.BINARY = OLD
    c.boot()
    rig.BINARY = NEW
    for host in upgraded:
        c.kill(host)
        c.start(host)
    time.sleep(3)
    url, status, _ = c.submit(0, {"open": True})
    flows = [{"from": 2, "to": 1, "path": c.file("a", b"a" * 1000)}] * 2
    assert status == 200 == c.call(0, "PUT", url + "/batches/0", {"flows": flows})[0]
    assert c.call(1, "GET", url + "/flows/0/0")[0] == 200
    time.sleep(7)
    c.call(0, "POST", url + "/seal")
    assert c.outcome(0, url, 20) == "complete"
    time.sleep(1)
    for host in [0, 2, 3, 4, 5]:
        c.kill(host)
    began = time.time()
    status, body = c.call(1, "GET", url + "/flows/0/1")
rig.finish(
    status == 200,
    "after %.1f s the read gets %d %s"
    % (time.time() - began, status, "" if status == 200 else body),
)
