#!/usr/bin/env python3
"""After the upgrade from 0.2.0, "saved flows and verdicts stay".

Trigger: one host of twelve was down, with its disk intact, when some coflows were admitted. It is started again with the
others for the upgrade, as the changelog asks. By then those coflows are older than `retention_ms` (here 3 s, by default an
hour). They need nothing of that host."""

import time

from old_disks import Upgraded
from rig import finish

HELD = 40


def edit(_, text):
    text = text.replace("retention_ms = 3600000", "retention_ms = 3000")
    return text.replace("call_timeout_ms = 20000", "call_timeout_ms = 2000")


def prepare():
    time.sleep(1)
    c.kill(7)
    time.sleep(2)
    manifest = {"flows": [{"from": 0, "to": 1, "path": c.file("a", b"saved")}]}
    held = [c.submit(0, manifest)[0] for _ in range(HELD)]
    assert all(c.outcome(0, url, 10) == "complete" for url in held)
    for _ in range(60):  # ordinary traffic, whose records then expire
        c.call(0, "DELETE", c.submit(0, manifest)[0])
    time.sleep(6)
    assert all(c.call(1, "GET", url + "/flows/0/0") == (200, b"saved") for url in held)
    c.stop_all()
    return held


with Upgraded(12) as c:
    held = c.left_by_old_release(prepare, edit)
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
