#!/usr/bin/env python3
"""The only founder of a cluster that has grown gets an empty disk. It knows no other key, and so can believe nobody.

It must say where its cluster is, and return under its number once it has a token.
"""

import re

from addressed import Site, at
from pool import limits, until
from rig import finish

with Site(1) as c:
    c.found(limits(call_timeout_ms=4000))
    token = c.token()
    for host in 1, 2:
        c.machine(host, token, [0])
        c.start(host)
    assert c.settled()
    url, _ = c.save(1, 2, 100)
    c.kill(0)
    c.wipe(0)
    c.spawn(0)

    def caller():
        return re.search(r"seems to run at (\S+)\. ", str(c.info(0).get("warnings")))

    if not until(caller, 10):
        finish(False, f"it warns {c.info(0)['warnings']}")
    join = f"[join]\nseeds = ['{caller()[1]}']\ntoken = '{token['token']}'\naddress = '{at(0)}'\n"
    c.stop(0)
    c.edit(0, lambda _: c.template + join)
    c.start(0)
    got = c.settled(), c.info(0)["host"], c.outcome(0, url, 0)
finish(got == (True, 0, "complete"), f"settled, number and status: {got}")
