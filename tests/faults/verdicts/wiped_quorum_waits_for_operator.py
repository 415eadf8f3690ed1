#!/usr/bin/env python3
"""P2, P5: two voters of three get empty disks, beside one that was off while a coflow completed.

They must not confirm each other, even after a restart. Each host's error names the procedure of docs/failures.md.
After one acceptance, the verdict that the third host has is back, and new coflows run.
"""

import time

from addressed import Site
from pool import limits, until
from rig import finish

PROCEDURE = 'See "After a larger loss" in docs/failures.md'

with Site(3) as c:
    c.found(limits(call_timeout_ms=2000))
    c.token()
    assert c.settled()
    known, data = c.save(2, 2, 100)
    time.sleep(2)
    c.stop(2)
    missed, _ = c.save(0, 1, 100)
    for host in 0, 1:
        c.kill(host)
        c.wipe(host)
    for host in range(3):
        c.start(host)
    assert until(lambda: all(c.info(it)["epoch"] for it in range(3)), 10)
    c.kill(0)
    c.start(0)
    time.sleep(3)
    errors = [c.call(host, "GET", missed)[1] for host in range(3)]
    before = [(it.get("code"), PROCEDURE in it.get("message", "")) for it in errors]
    if before != [("unavailable", True)] * 3:
        finish(False, f"with no operator, the hosts say {errors}")
    c.restore(host=2)
    after = c.settled(), c.outcome(0, known, 0), c.check(2, known, data)
    issued = "/v1/coflows/" + c.call(0, "POST", "/v1/ids")[1]["id"]
    new = c.call(0, "PUT", issued, {"open": True})[1].get("state")
finish(
    (*after, new) == (True, "complete", "ok", "open"),
    f"after the acceptance: settled, the old coflow and its flow {after}, a new one {new}",
)
