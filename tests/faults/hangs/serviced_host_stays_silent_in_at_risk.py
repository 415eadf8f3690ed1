#!/usr/bin/env python3
"""docs/copies.md: `at_risk` calls a holder `silent` if it "does not answer", and a drain returns once lots have moved.

A host has sent and received flows of open coflows. It is drained, and stopped on the drain's word. The coflows complete.
It is started again, and its drain is cancelled.
Expected: nothing stays at risk, and it can be drained again. Came: it is called `silent` 15 s later.
With --control the coflows are sealed only after its return.
"""

import os
import sys
import time

from addressed import Site
from pool import limits, until
from rig import finish, new_id

CONTROL = "--control" in sys.argv


def stage(c):
    url = "/v1/coflows/" + c.call(2, "POST", "/v1/ids")[1]["id"]
    assert c.call(2, "PUT", url, {"open": True})[0] == 200
    path = c.file(new_id(), os.urandom(20_000))
    flows = [{"from": 1, "to": 2, "path": path}, {"from": 2, "to": 3, "path": path}]
    assert c.call(2, "PUT", url + "/batches/0", {"flows": flows})[0] == 200
    assert until(lambda: c.call(2, "GET", url)[1]["flows_saved"] == 2, 20)
    return url


def seal(c, urls):
    for url in urls:
        assert c.call(0, "POST", url + "/seal?wait_ms=50000")[1]["state"] == "complete"


with Site(9) as c:
    c.found(limits(host_timeout_ms=16000))
    c.settled()
    urls = [stage(c) for _ in range(10)]
    assert c.command(2, "drain", "--move", "--wait")
    c.stop(2)
    seal(c, [] if CONTROL else urls)
    time.sleep(2)
    c.start(2)
    time.sleep(0.3)
    assert c.command(2, "drain", "--cancel")
    seal(c, urls if CONTROL else [])
    time.sleep(15)
    risks = [it for url in urls for it in c.call(0, "GET", url)[1].get("at_risk", [])]
    ended = c.command(2, "drain", "--move", "--wait", seconds=50)
finish(
    ended and not risks,
    f"{len(risks)} of 10 are at risk: {risks[:1]}; the next drain {'ended' if ended else 'has not ended in 50 s'}",
)
