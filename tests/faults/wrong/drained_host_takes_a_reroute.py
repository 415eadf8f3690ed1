#!/usr/bin/env python3
"""A host has been told that it can be removed. A reroute must not then make it the only holder of a saved batch."""

import os

from addressed import Site
from rig import finish
from streams import Stream

with Site(3) as c:
    c.found(
        lambda _, text: text.replace(
            "host_timeout_ms = 60000", "host_timeout_ms = 4000"
        )
    )
    for host in 3, 4:
        c.machine(host, c.token(), [0], True)
        c.start(host)
    c.settled()
    s, data = Stream(c), os.urandom(60_000_000)
    s.add(0, [(4, 3, c.file("a", data))])
    assert s.fate(0) == "saved"
    assert c.command(4, "drain", "--move", "--wait")
    s.call("PUT", "/reroutes/0", {"receivers": [{"from": 3, "to": 4}]})
    verdict = s.finish()
    c.stop(4)
    got = s.call("GET", "/flows/0/0?anywhere=true")
    got = "ok" if got == data else got
finish(got == "ok", f"the verdict is {verdict}, and a read gives {got}")
