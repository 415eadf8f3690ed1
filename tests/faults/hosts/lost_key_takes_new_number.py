#!/usr/bin/env python3
# Expected to fail
"""A host that has joined loses its key, and restarts on its old disk.

It refuses that disk, as it must. It must not first join as a new host, which the cluster then lists though it never runs.
"""

from pathlib import Path

from addressed import Site
from pool import until
from rig import finish

with Site(1) as c:
    c.found()
    assert c.settled()
    c.machine(1, c.token(), [0], transient=True)
    c.start(1)
    assert c.settled()
    c.stop(1)
    before = c.standings(0)
    Path(c.home(1), "host.key").unlink()
    c.spawn(1)
    assert until(lambda: c.daemons[1].poll(), 60), "it does not refuse its disk"
    until(lambda: c.standings(0).keys() != before.keys(), 5)
    after = c.standings(0)
finish(after.keys() == before.keys(), f"the hosts were {before}, and are {after}")
