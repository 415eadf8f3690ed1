#!/usr/bin/env python3
"""The guard on a handed-over copy is only in the steward's memory, so a new steward's first reroute deletes that copy.

Promise (copies.md): once a receiver of an undecided coflow has handed its flows over, "its reroute gives `conflict`".
Invariant 4: "A whole copy goes only once as many others as the coflow wants are whole".

Steps: host 4 sends an open coflow's flow to itself, and runs `tagflow leave`. The admitting daemon stops. The owner
reroutes receiver 4 at another host, and then seals. The heir is healthy throughout.
Expected: `conflict`, or a stand-in that gets the flow from the heir. Came: 200, and the heir deletes the only copy.
With --control the admitting daemon goes on running.
"""

import os
import time

from addressed import Site
from rig import finish
from rigs.open_coflows import CONTROL, found, holders, open_with_flow, read

with Site(4) as c:
    found(c, [4, 5, 6], timeout_ms=16_000)
    url, data, path = open_with_flow(c, 5, 4, 4)
    assert c.command(4, "leave")
    c.stop(4)
    os.unlink(path)
    [heir] = [host for host, it in holders(c, 0, url).items() if it == "whole"]
    if not CONTROL:
        c.stop(5)
    move = {"receivers": [{"from": 4, "to": 6}]}
    status, body = c.call(0, "PUT", url + "/reroutes/0", move)
    time.sleep(2)
    c.call(0, "POST", url + "/seal")
    verdict = c.outcome(0, url, 40)
    reads = {host: read(c, host, url, data) for host in sorted(c.daemons)}
finish(
    "ok" in reads.values(),
    f"heir {heir}; the reroute gave {body.get('code', status)}; verdict {verdict}; reads: {reads}",
)
