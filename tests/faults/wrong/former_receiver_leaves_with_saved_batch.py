#!/usr/bin/env python3
"""A rerouted receiver hands on its saved batches, whose sources are gone, and may leave only then."""

import os

from addressed import Site
from rig import finish
from streams import Stream

with Site(6) as c:
    c.found()
    s, data = Stream(c), os.urandom(200_000)
    s.add(0, [(1, 4, c.file("a", data))])
    s.call("PUT", "/batches/1/bytes", data[::-1], host=4)
    assert s.fate(0) == s.fate(1) == "saved"
    os.unlink(c.root + "/a")
    s.call("PUT", "/reroutes/0", {"receivers": [{"from": 4, "to": 5}]})
    got = [bool(c.command(4, "leave", seconds=30))]
    c.kill(4)
    got += [s.read(5, 0) == data, s.read(5, 1) == data[::-1], s.finish(), s.follow()]
finish(got == [True, True, True, "complete", []], f"the steps gave {got}")
