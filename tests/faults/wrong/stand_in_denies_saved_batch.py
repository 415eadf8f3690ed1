#!/usr/bin/env python3
"""A draining host refuses an independent coflow's reroute. Every host must still read its saved batch with anywhere,
and also after the coflow has failed."""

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
    s, data = Stream(c), os.urandom(100_000)
    s.call("PUT", "/batches/0/bytes", data, host=3)
    c.command(4, "drain")
    s.call("PUT", "/reroutes/0", {"receivers": [{"from": 3, "to": 4}]})
    reads = [s.call("GET", "/flows/0/0?anywhere=true", host=host) for host in range(5)]
    assert s.call("POST", "/cancel")["state"] == "failed"
    reads += [s.call("GET", "/flows/0/0?anywhere=true", host=it) for it in range(5)]
    got = ["ok" if it == data else it for it in reads]
finish(got == ["ok"] * 10, f"the hosts give {got}")
