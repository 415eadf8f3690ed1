#!/usr/bin/env python3
"""One host with a fast clock makes every joining machine wait for ever, and blame hosts that answer.

Promise: membership.md, a joining daemon gets a number or "exits with the cause if its token is revoked, expired or not
for stable hosts". failures.md: wrong clocks only "affect the order of coflows, and may hold up or refuse the IDs that
they date".

Steps: three stable hosts. The root's first voter restarts with a clock that is two hours fast (libfaketime, for that
process alone), which --control leaves out. Another host makes a token for an hour, and a machine joins through it.

Expected: within 40 s it has joined, or has exited with the cause. Came: it waits, and logs "too few of the hosts that
keep the membership answer"."""

import glob
import os
import sys
from unittest import mock

from addressed import Site
from pool import until
from rig import finish

FAST = {
    "LD_PRELOAD": os.environ.get("FAKETIME_LIBRARY")
    or glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0],
    "FAKETIME": "+0" if "--control" in sys.argv else "+2h",
    "FAKETIME_DONT_FAKE_MONOTONIC": "1",
    "NO_FAKE_STAT": "1",
}
with Site(3) as c:
    c.found()
    assert c.settled()
    first, seed, _ = c.membership(0)["root"]
    c.stop(first)
    with mock.patch.dict(os.environ, FAST):
        c.start(first)
    assert c.settled()
    token = c.call(seed, "POST", "/v1/tokens?ttl_ms=3600000")[1]
    c.machine(3, token, [seed], transient=True)
    c.spawn(3)
    ended = until(lambda: c.info(3).get("epoch") or c.daemons[3].poll() is not None, 40)
    said = open(c.home(3) + "/log").read().splitlines()[-1:]
finish(
    ended,
    "the machine %s. It said: %s"
    % ("did not wait" if ended else "still waits after 40 s", said),
)
