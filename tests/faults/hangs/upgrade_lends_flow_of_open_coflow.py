#!/usr/bin/env python3
# Upgrades from 2b4d0621
"""docs/upgrades.md: verdicts and saved flows stay, and unfinished coflows resume.

An open ordinary coflow has saved a flow under 0.5.0. After the upgrade, a plain and a late source of host 2 name that flow.
Both must be sent before the first coflow is sealed. The host timeout is 8 s.
"""

import rig
from pool import limits
from rigs.open_coflows import open_with_flow
from rigs.upgrading import upgrade

with rig.Cluster(4) as c:
    c.boot(limits(host_timeout_ms=8000))
    url, ends = open_with_flow(c, 0, 3, 1)[0], []
    upgrade(c)
    flow = {"from": 2, "to": 3, "path": f"tagflow:flow/{url.split('/')[-1]}/0/0"}
    for late in False, True:
        onward, status, body = c.submit(3, {"flows": [{**flow, "late": late}]})
        assert status == 200, body
        ends.append(c.outcome(3, onward, 10))
rig.finish(set(ends) == {"complete"}, f"the coflows that send the flow are {ends}")
