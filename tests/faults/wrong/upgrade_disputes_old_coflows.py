#!/usr/bin/env python3
# Upgrades from 770b50c
"""After the upgrade from 0.2.0 or 0.1.0 ($TAGFLOW_OLD), "saved flows and verdicts stay".

Trigger: one host of twelve was down, with its disk intact, when some coflows were admitted. It is started again with the
others for the upgrade, as the changelog asks. By then those coflows are older than `retention_ms` (here 3 s, by default an
hour). They need nothing of that host. With --control it is up throughout."""

import os
import sys
import time

import rig
from rig import Cluster, finish

NEW, HELD = rig.BINARY, 40
rig.BINARY = os.path.abspath(os.environ["TAGFLOW_OLD"])
with Cluster(12) as c:
    c.boot(
        lambda host, text: text.replace(
            "retention_ms = 3600000", "retention_ms = 3000"
        ).replace("call_timeout_ms = 20000", "call_timeout_ms = 2000")
    )
    time.sleep(1)
    if "--control" not in sys.argv:
        c.kill(7)
        time.sleep(2)
    manifest = {"flows": [{"from": 0, "to": 1, "path": c.file("a", b"saved")}]}
    held = [c.submit(0, manifest)[0] for _ in range(HELD)]
    assert all(c.outcome(0, url, 10) == "complete" for url in held)
    for _ in range(60):  # ordinary traffic, whose records then expire
        c.call(0, "DELETE", c.submit(0, manifest)[0])
    time.sleep(6)
    assert all(c.call(1, "GET", url + "/flows/0/0") == (200, b"saved") for url in held)

    for daemon in c.daemons.values():
        daemon.terminate()
    for daemon in c.daemons.values():
        daemon.wait()
    rig.BINARY = NEW
    for host in sorted(range(c.count), key=lambda host: host != 7):
        c.start(host)
    time.sleep(20)
    answers = [c.call(1, "GET", url + "/flows/0/0") for url in held]
    lost = [body for status, body in answers if status != 200]
    left = sum(
        c.call(host, "GET", "/v1/host")[1]["handovers_left"] for host in range(c.count)
    )
finish(
    not lost,
    "20 s after the upgrade, with every host up, %d of %d complete coflows cannot be read and handovers_left sums to %d%s"
    % (len(lost), HELD, left, ": " + lost[0]["message"] if lost else ""),
)
