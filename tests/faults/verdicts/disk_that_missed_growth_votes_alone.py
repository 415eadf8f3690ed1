#!/usr/bin/env python3
"""P5: a host with an old disk "catches up before it serves a reader or votes".

A lone founder has two disks. One is off the list while the cluster grows to three, and is later the only one. The founder is cut off then,
so that nobody can tell it.
"""

from addressed import Site
from machines import cut
from pool import limits
from rig import finish
from rigs.mishaps import join, said

with Site(1) as c:
    c.found(limits(call_timeout_ms=3_000), only=[])
    c.start_on("a", "b")
    c.save(0, 0, 100)
    c.stop(0)
    c.start_on("a")
    join(c, [1, 2])
    url = c.save(1, 2, 100, issued=True)[0]
    c.stop(0)
    cut([0], [1, 2])
    c.start_on("b")
    issued = "/v1/coflows/" + c.call(0, "POST", "/v1/ids")[1]["id"]
    got = c.outcome(0, url, 0), said(c.call(0, "PUT", issued, {"open": True}))
finish(got == ("unavailable",) * 2, f"a complete coflow and a new one answer {got}")
