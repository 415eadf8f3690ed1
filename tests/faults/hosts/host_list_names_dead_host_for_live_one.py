#!/usr/bin/env python3
# Expected to fail
"""`GET /v1/hosts` omits a live, active host, and names the dead one whose address it took.

Promise (api.md): "`GET /v1/hosts` lists the active hosts. `available=true` omits those that drain, cannot write or are
silent for 2 s".

Steps: default settings. Stable host 3 dies. Its machine is reinstalled, and joins as host 4 at the same address. The
operator takes the dead host's votes away with `tagflow hosts transient 3`, which --control leaves out.

Expected: host 4 is listed. Came: both lists lack it until host 3 is evicted, five minutes later."""

import shutil
import sys

from addressed import Site
from pool import until
from rig import finish

with Site(4) as c:
    c.found()
    assert c.settled()
    token = c.token()
    c.kill(3)
    shutil.rmtree(c.home(3))
    c.machine(3, token, [0, 1, 2])
    c.start(3)
    assert until(lambda: c.standings(0).get(4) == "active" and c.info(3)["epoch"], 10)
    if "--control" not in sys.argv:
        assert c.command(0, "hosts", "transient", 3)

    def listed(query=""):
        return [it["host"] for it in c.call(0, "GET", "/v1/hosts" + query)[1]]

    until(lambda: 4 in listed("?available=true"), 15)
    every, available = listed(), listed("?available=true")
finish(
    4 in every and 4 in available,
    "host 3 is dead and host 4 runs. The hosts are given as %s, and the available ones as %s"
    % (every, available),
)
