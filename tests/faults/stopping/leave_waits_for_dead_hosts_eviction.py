#!/usr/bin/env python3
"""Of nine stable hosts one is dead, and the groups of a host that leaves want it. `leave` must not wait five minutes for its eviction."""

from addressed import Site
from pool import until
from rig import finish

with Site(9) as c:
    c.found()
    assert c.settled()
    saved = [c.save(0, 1, 10)[0] for _ in range(10)]
    c.kill(8)
    said = c.command(7, "leave", seconds=60)
    c.stop(7)
    c.start(8)
    until(lambda: c.standings(0)[8] == "active", 30)
    got = c.standings(0)[8], {c.outcome(0, url, 0) for url in saved}
finish(
    said and got == ("active", {"complete"}),
    f"leave said {said!r}; the dead host and the coflows are {got}",
)
