#!/usr/bin/env python3
"""docs/security.md: a machine joins on one seed's word only if no other seed answers.

The founder is removed, and runs again on what it had stored, as a cluster of its own. Machines are started with an unrevoked
token, and with both it and a real host as their seeds. None may join the false cluster. With --alone it is their only seed.
"""

import shutil
import sys

from addressed import Site
from pool import until
from rig import finish

SEEDS, MACHINES = ([0], [2]) if "--alone" in sys.argv else ([0, 1], range(2, 10))

with Site(1) as c:
    c.found(
        lambda _, it: it.replace("call_timeout_ms = 20000", "call_timeout_ms = 8000")
    )
    token = c.token()
    c.stop(0)
    shutil.copytree(c.home(0), c.dir + "/copy", ignore=shutil.ignore_patterns("*.sock"))
    c.start(0)
    c.machine(1, token, [0]), c.start(1)
    assert c.command(1, "hosts", "remove", 0, "--wait")
    c.kill(0)
    shutil.rmtree(c.home(0)), shutil.move(c.dir + "/copy", c.home(0))
    c.restore("accept"), c.start(0)
    for n in MACHINES:
        c.machine(n, token, SEEDS, transient=True), c.spawn(n)
    has_ended = lambda n: c.daemons[n].poll() is not None or c.info(n).get("epoch")
    assert until(lambda: all(map(has_ended, MACHINES)), 90)
    fooled = [n for n in MACHINES if c.standings(n).get(0) == "active"]
finish(not fooled, f"machines {fooled} joined the removed host")
