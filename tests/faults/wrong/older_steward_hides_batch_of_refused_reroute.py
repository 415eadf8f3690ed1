#!/usr/bin/env python3
# Expected to fail
# Upgrades from 2b4d0621
"""batches.md: the saved batches of a refused reroute "can be read with `anywhere=true`".

The steward runs 0.5.0, and a saved batch is rerouted to a host that may stop, and has refused another batch.
With --control the steward runs this release."""

import os
import sys

import rig
from addressed import Site
from pool import limits
from streams import Stream

with Site(3) as c:
    c.found(limits(host_timeout_ms=20_000))
    for host in 3, 4:
        c.machine(host, c.token(), [0], True)
        c.start(host)
    assert c.settled()
    if "--control" not in sys.argv:
        new, rig.BINARY = rig.BINARY, os.environ["TAGFLOW_OLD"]
        c.stop(0), c.start(0)
        rig.BINARY = new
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
    got = s.call("GET", "/flows/0/0?anywhere=true", host=2)
rig.finish(got == data, f"a read gives {'ok' if got == data else got}")
