#!/usr/bin/env python3
"""docs/copies.md: `drain --move --wait` "returns when the host can be stopped". An undecided coflow's flows "can be
read at their new host after the verdict. Until then ... its reroute gives `conflict`", unless the copy lacks a flow
or a stand-in's bytes differ.

Host 3 has an open coflow's saved flows, one of which it sent itself. It is drained with --move --wait, and then
stopped for good. The owner, who knows that the machine has gone, reroutes that receiver.
Expected: `conflict`, or a reroute that keeps the flows. Came: 200, the new holder deletes the only copy, and the
coflow fails with `host_lost`.
With --control the host runs `tagflow leave` instead, and the same reroute is refused.
"""

import os

from addressed import Site
from pool import limits
from rig import finish
from rigs.copies import CONTROL, holders, read, submit

with Site(7) as c:
    c.found(limits(host_timeout_ms=12000))
    c.settled()
    url, data, paths = submit(c, [(3, 3), (1, 3)], open=True)
    assert [read(c, 3, url, it, data) for it in range(2)] == ["ok", "ok"]
    assert c.command(3, *(["leave"] if CONTROL else ["drain", "--move", "--wait"]))
    c.stop(3)
    c.wipe(3)
    os.unlink(paths[0])
    spare = max(it for it in c.daemons if it not in holders(c, url))
    moves = {"receivers": [{"from": 3, "to": spare}]}
    answer = c.call(0, "PUT", url + "/reroutes/0", moves)[0]
    c.call(0, "POST", url + "/seal")
    verdict = c.outcome(0, url, 50)
    reads = {host: read(c, host, url, 0, data) for host in c.daemons}
finish("ok" in reads.values(), f"reroute {answer}, verdict {verdict}, flow 0: {reads}")
