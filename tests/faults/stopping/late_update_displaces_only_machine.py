#!/usr/bin/env python3
"""A host starts at a new address while the root's steward is cut off from the other voters, and is then restarted at its old one. Only one daemon ever runs as it."""

import time

from addressed import Site, at, heal
from machines import cut
from rig import finish

with Site(3) as c:
    c.found()
    c.machine(3, c.token(), [0], True)
    c.start(3)
    c.settled()
    url, data = c.save(0, 3, 100)
    c.stop(3)
    cut([2, 9], [0, 1])
    c.edit(3, lambda t: t.replace(at(3), at(9)))
    c.spawn(3)
    time.sleep(3)
    c.kill(3)
    cut([2], [3])
    c.edit(3, lambda t: t.replace(at(9), at(3)))
    c.start(3)
    time.sleep(7)
    before = c.check(3, url, data)
    heal()
    time.sleep(10)
    new = c.submit(0, {"flows": [{"from": 0, "to": 3, "path": c.file("a", b"x")}]})[0]
    ended = c.outcome(0, new, 40)
    after = c.check(3, url, data)
    finish(
        (after, ended) == ("ok", "complete"),
        f"a read gave {before} before the cut healed, and {after} now; a new coflow to it is {ended}; it listens at {at(3)}, the chain says {c.call(0, 'GET', '/v1/hosts')[1][3]}; {c.info(3)['warnings']}",
    )
