#!/usr/bin/env python3
# Expected to fail
"""In the manual's cluster of six hosts in three racks, `tagflow leave` waits five minutes beside a dead rack.

Promise (membership.md), of a silent host's eviction: "If it holds up another host's leaving, and three other stable
hosts run, a thirtieth of that time is enough". That is 10 s by default. The known issue is only for fewer than three.

Steps: default settings. Hosts 4 and 5, one rack, are killed. Host 0 runs `tagflow leave`, and hosts 1 to 3 run on.
With --control only host 5 is killed.

Expected: it has left within 45 s. Came: it still votes in over 600 groups, and nobody is evicted."""

import sys
import time

from addressed import Site
from rig import finish

with Site(6) as c:
    c.found(label=lambda host: " rack=r%d" % (host // 2))
    assert c.settled()
    time.sleep(2)
    for host in [5] if "--control" in sys.argv else [4, 5]:
        c.kill(host)
    began = time.time()
    has_left = c.command(0, "leave", seconds=45) is not None
    took, standings = time.time() - began, c.standings(1)
    votes = c.membership(1)["hosts"][0]["groups"]
finish(
    has_left,
    "after %.0f s of `tagflow leave`, host 0 votes in %d groups. The hosts are %s"
    % (took, votes, standings),
)
