#!/usr/bin/env python3
# Expected to fail
# Shows by chance
"""The steward's link flaps while its stages wait for a late source. Their receivers are healthy, so none may be
replaced. With --control it does not flap."""

import subprocess
import sys
import time

from addressed import Site, heal
from rig import finish

DOWN, UP = 0.5, 0.2
RULES = (
    "add table ip cut; add chain ip cut in {type filter hook input priority 0;}; "
    "add rule ip cut in ip saddr 127.0.1.8 drop; add rule ip cut in ip daddr 127.0.1.8 drop"
)


def flap():
    for _ in range(50):
        if "--control" not in sys.argv:
            subprocess.run(["nft", RULES], check=True)
        time.sleep(DOWN)
        heal()
        time.sleep(UP)


def stage(front, path, query="", late=False):
    senders = [{"host": 0, "path": path, "late": late}]
    shuffle = {"senders": senders, "receivers": [{"host": it} for it in range(7)]}
    return c.submit(front, {"shuffles": [shuffle], "spares": [8, 9]}, query)


with Site(10) as c:
    c.found()
    assert c.settled()
    time.sleep(2)
    own = [stage(7, c.root + "/late", late=True)[0] for _ in range(3)]
    flap()
    time.sleep(2)
    moved = [c.call(0, "GET", url)[1].get("moved", []) for url in own]
left = [sorted({it["from"] for it in one}) for one in moved]
finish(not any(left), f"the stages left these healthy hosts: {left}")
