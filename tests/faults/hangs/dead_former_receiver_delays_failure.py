#!/usr/bin/env python3
"""A6, and lost-hosts.md: "A coflow waits 60 s for a silent host, and then fails."

An ordinary coflow's flow is saved, and its source is deleted. Its receiver dies and is rerouted, and the coflow is sealed.

Expected: a failure within about a host timeout. Came: `running` for about 30 s more, with no trouble and the holdup `transferring`.
With --control the source stays.
"""

import os

from addressed import Site
from pool import limits, until
from rig import finish
from rigs.mishaps import CONTROL, join
from rigs.open_coflows import open_with_flow

SENDER, RECEIVER, STAND_IN = 3, 4, 5


with Site(3) as c:
    c.found(limits(call_timeout_ms=3_000, host_timeout_ms=6_000))
    join(c, [SENDER, RECEIVER, STAND_IN], transient=True)
    url, _, path = open_with_flow(c, 0, SENDER, RECEIVER)
    assert until(lambda: c.call(0, "GET", url)[1].get("flows_saved") == 1, 60)
    if not CONTROL:
        os.unlink(path)
    c.kill(RECEIVER)
    moves = {"receivers": [{"from": RECEIVER, "to": STAND_IN}]}
    c.call(0, "PUT", url + "/reroutes/0", moves)
    c.call(0, "POST", url + "/seal")
    end = "complete" if CONTROL else "source_missing"
    good = until(lambda: c.outcome(0, url, 1) == end, 15)
    status = c.call(0, "GET", url)[1]
    shown = {it: status.get(it) for it in ("state", "failure", "troubles", "holdups")}
finish(good, f"after up to two and a half host timeouts: {shown}")
