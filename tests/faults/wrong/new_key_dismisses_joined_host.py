#!/usr/bin/env python3
"""A host that joined by token is given a second key (configuration.md: "two such lines while it is replaced"), and restarts while the root has no quorum for 4 s.
It must then go on serving."""

import os
import time

from addressed import Site
from rig import finish

with Site(3) as c:
    c.found()
    c.machine(3, c.token(), [0], True)
    c.start(3)
    c.settled()
    url, data = c.save(0, 3, 100)
    c.stop(3)
    open(c.home(3) + "/host.key", "a").write(os.urandom(32).hex() + "\n")
    c.pause(1)
    c.pause(2)
    c.spawn(3)
    time.sleep(4)
    c.wake(1)
    c.wake(2)
    time.sleep(10)
    got = c.check(3, url, data)
    finish(
        got == "ok",
        f"host 3 is {c.standings(0)[3]}, a read gives {got}, warnings {c.info(3)['warnings']}"
        + (
            ""
            if got == "ok"
            else f"; `leave` says {c.command(3, 'leave')!r}, and it is then {c.standings(0)[3]}"
        ),
    )
