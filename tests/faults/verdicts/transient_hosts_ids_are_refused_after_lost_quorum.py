#!/usr/bin/env python3
"""After a lost quorum, a freshly issued ID is admitted if its keepers neither restart nor change.

Two of three stable hosts are wiped, and the operator follows the manual. Once all is calm, each of two transient hosts
issues IDs, and submits under each at once. Expected: all are admitted. With --control only one host is wiped.
"""

import random
import sys
import time
from collections import Counter

from addressed import Site
from pool import limits
from rig import finish
from rigs.mishaps import join

CONTROL = "--control" in sys.argv
WIPED = [2] if CONTROL else [1, 2]

with Site(3) as c:
    c.found(limits(call_timeout_ms=3000))
    join(c, [3, 4], transient=True)
    for host in WIPED:
        c.kill(host)
        c.wipe(host)
    for host in WIPED:
        c.start(host)
    if not CONTROL:
        time.sleep(1)
        c.restore("accept")
    assert c.settled()
    time.sleep(3)
    answers, end = Counter(), time.time() + 25
    while time.time() < end:
        body = c.submit(random.choice([3, 4]), {"open": True}, issued=True)[2]
        answers[body.get("state") or body["code"]] += 1
        time.sleep(random.uniform(0, 0.4))
finish(set(answers) == {"open"}, f"submissions under issued IDs: {dict(answers)}")
