#!/usr/bin/env python3
"""A holder has long been dead and no host can take its lot. A change of steward must not hide that from the status, which tells an operator that the next host may go."""

import os
import time

from addressed import Site
from rig import finish

with Site(6) as c:
    c.found(
        lambda _, text: text.replace(
            "host_timeout_ms = 60000", "host_timeout_ms = 8000"
        )
    )
    for host in c.count, c.count + 1:
        c.machine(host, c.token(), [0], True)
        c.start(host)
    c.settled()
    flow = {"from": 7, "to": 6, "path": c.file("a", os.urandom(5000))}
    url = c.submit(0, {"flows": [flow], "copies": 2})[0]
    assert c.outcome(0, url, 10) == "complete"
    holders = [
        it["host"]
        for it in c.call(0, "GET", url + "/flows")[1]["receivers"][0]["holders"]
    ]
    others = [host for host in range(8) if host not in holders]
    for host in others:
        c.call(host, "PUT", "/v1/host/drain")
    c.kill(6)
    time.sleep(12)
    assert c.call(7, "GET", url)[1]["at_risk"]
    wrong = 0
    for host in [*range(6)] * 2:
        c.kill(host)
        c.start(host)
        for _ in range(40):
            status = c.call(7, "GET", url)[1]
            wrong += "state" in status and not status.get("at_risk")
            time.sleep(0.05)
finish(not wrong, f"{wrong} answers had no at_risk, with one copy left")
