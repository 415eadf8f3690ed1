#!/usr/bin/env python3
# Mechanism: fault switches
"""An ID is admitted once, and three keepers of six may lose their state at once.

Hosts 4 and 5 are down when a coflow completes under an ID that its client made. Hosts 1 to 3 are then restored from
earlier backups, host 0 stays down, and the five that run have clocks that went back to the ID's time. They take the ID for
new, and admit another manifest under it, which is then cancelled: one ID is reported complete and failed.

With --control the clocks are right, and the second submission waits for host 0."""

import os
import shutil
import sys
import time

from rig import BINARY, Cluster, finish

with Cluster(6) as c:
    switched = c.file(
        "../switched",
        ('#!/bin/sh\nexec "%s" "$@" --fault-switches\n' % BINARY).encode(),
    )
    os.chmod(switched, 0o755)
    c.boot(
        lambda host, text: text.replace(
            "call_timeout_ms = 20000", "call_timeout_ms = 5000"
        ),
        executable=switched,
    )
    time.sleep(2)
    for host in 1, 2, 3:
        c.kill(host)
        shutil.copytree(c.home(host) + "/data", c.home(host) + "/backup")
        c.start(host, executable=switched)
        time.sleep(1)
    c.kill(4)
    c.kill(5)
    made = time.time()
    url, _, _ = c.submit(
        0, {"flows": [{"from": 1, "to": 2, "path": c.file("a", b"first")}]}
    )
    assert c.outcome(0, url, 10) == "complete"
    for host in range(4):
        c.kill(host)
    for host in 1, 2, 3:
        shutil.rmtree(c.home(host) + "/data")
        os.rename(c.home(host) + "/backup", c.home(host) + "/data")
    time.sleep(3)
    for host in range(1, 6):
        if "--control" not in sys.argv:
            os.makedirs(c.home(host) + "/data/faults", exist_ok=True)
            with open(c.home(host) + "/data/faults/clock-offset", "w") as out:
                out.write(str(int((made - 1 - time.time()) * 1000)))
        c.start(host, executable=switched)
    time.sleep(3)
    status, body = c.call(1, "PUT", url, {"open": True})
    second = (
        c.call(1, "POST", url + "/cancel")[1]["state"]
        if status == 200
        else body["code"]
    )
finish(
    second in ("unavailable", "conflict"),
    "an ID that was complete is submitted with another manifest, and is now " + second,
)
