#!/usr/bin/env python3
# Upgrades from 770b50c
"""upgrades.md: after the upgrade from 0.2.0, "replace no disk until `tagflow_handovers_left` is 0 on every host". Then an unchanged source repairs a flow.

Wide shuffles complete under 0.2.0, and all hosts are upgraded. Once the gate shows 0 on every host twice in a row, the last host gets an empty disk.
It is a race, and gets four tries. With --control that is 5 s later."""

import os
import shutil
import sys
import time
from collections import Counter

import rig
from rig import Cluster, finish

NEW, DATA, CRC32C, RECEIVERS = rig.BINARY, b"123456789", 0xE3069283, 36
rig.BINARY = os.path.abspath(os.environ["TAGFLOW_OLD"])
DELAY = 5 if "--control" in sys.argv else 0


def is_gate_open():
    answers = [c.call(host, "GET", "/v1/host")[1] for host in range(c.count)]
    return all(it.get("handovers_left") == 0 for it in answers)


with Cluster(4) as c:
    c.boot()
    shuffle = {
        "senders": [{"host": 0, "path": c.file("a", DATA)}],
        "receivers": [{"host": it % c.count} for it in range(RECEIVERS)],
    }
    flow = {"from": 0, "to": 3, "path": c.file("b", DATA), "crc32c": CRC32C}
    manifest = {"flows": [flow], "shuffles": [shuffle]}
    urls = [c.submit(it % c.count, manifest)[0] for it in range(40)]
    assert all(c.outcome(0, url, 10) == "complete" for url in urls)
    for daemon in c.daemons.values():
        daemon.terminate()
    for daemon in c.daemons.values():
        daemon.wait()
    rig.BINARY = NEW
    for host in range(c.count):
        c.start(host)
    while not (is_gate_open() and is_gate_open()):
        time.sleep(0.02)
    time.sleep(DELAY)
    c.kill(3)
    shutil.rmtree(c.home(3) + "/data")
    c.start(3)
    time.sleep(3)
    reads = [c.call(3, "GET", url + "/flows/0/0")[1] for url in urls]
ends = Counter("sound" if it == DATA else it["code"] for it in reads)
if set(ends) == {"sound"} and not DELAY and sys.argv.count("--again") < 3:
    os.execv(sys.executable, [sys.executable, *sys.argv, "--again"])
finish(
    set(ends) == {"sound"}, "with their sources unchanged, reads are %s" % dict(ends)
)
