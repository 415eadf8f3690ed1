#!/usr/bin/env python3
"""upgrades.md: after the upgrade from 0.2.0, "replace no disk until `tagflow_handovers_left` is 0 on every host". Then an unchanged source repairs a flow.

Wide shuffles complete under 0.2.0, and all hosts are upgraded. Once the gate shows 0 on every host twice in a row, the last host gets an empty disk.
It is a race, and gets four tries. With --control that is 5 s later."""

import os
import shutil
import sys
import time
from collections import Counter

from old_disks import Upgraded
from rig import finish

DATA, CRC32C, RECEIVERS = b"123456789", 0xE3069283, 36
DELAY = 5 if "--control" in sys.argv else 0


def is_gate_open():
    answers = [c.call(host, "GET", "/v1/host")[1] for host in range(c.count)]
    return all(it.get("handovers_left") == 0 for it in answers)


def prepare():
    shuffle = {
        "senders": [{"host": 0, "path": c.file("a", DATA)}],
        "receivers": [{"host": it % c.count} for it in range(RECEIVERS)],
    }
    flow = {"from": 0, "to": 3, "path": c.file("b", DATA), "crc32c": CRC32C}
    manifest = {"flows": [flow], "shuffles": [shuffle]}
    urls = [c.submit(it % c.count, manifest)[0] for it in range(40)]
    assert all(c.outcome(0, url, 10) == "complete" for url in urls)
    c.stop_all()
    return urls


with Upgraded(4) as c:
    urls = c.left_by_old_release(prepare)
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
