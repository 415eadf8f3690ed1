#!/usr/bin/env python3
# Upgrades from 495d06da
"""batches.md: the saved batches of a refused reroute "can be read with `anywhere=true`".

Under 0.6.0, a saved batch is rerouted to a host that may stop, and has refused another batch. It is read after the upgrade.
"""

import os

import rig
from addressed import Site
from pool import limits
from rigs.upgrading import upgrade
from streams import Stream

with Site(3) as c:
    c.found(limits(host_timeout_ms=20_000))
    for host in 3, 4:
        c.machine(host, c.token(), [0], True)
        c.start(host)
    assert c.settled()
    s, data = Stream(c), os.urandom(100_000)
    path = c.file("part", data)
    s.add(0, [(1, 3, path)])
    assert s.fate(0) == "saved"
    c.command(4, "drain", "--move", "--wait")
    s.add(1, [(1, 4, path)])
    s.call("PUT", "/reroutes/0", {"receivers": [{"from": 3, "to": 4}]})
    assert s.fate(0, 1) == "lost"
    os.unlink(path)
    upgrade(c)
    assert c.settled()
    got = s.call("GET", "/flows/0/0?anywhere=true", host=2)
rig.finish(got == data, f"a read gives {'ok' if got == data else got}")
