#!/usr/bin/env python3
"""A rerouted receiver still has a saved batch when its heir is destroyed. Its copy is then the last, so neither a plain leave nor the verdict may drop it."""

import os
import time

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
    streams, data = [Stream(c), Stream(c)], os.urandom(100_000)
    for s in streams:
        s.call("PUT", "/batches/0/bytes", data, host=3)
        s.call("PUT", "/reroutes/0", {"receivers": [{"from": 3, "to": 4}]})
        assert s.read(4, 0) == data
    time.sleep(0.5)
    c.kill(4)
    assert c.command(0, "hosts", "destroyed", 4)
    time.sleep(10)
    verdict = streams[0].finish()
    got = []
    for s in streams:
        if s is streams[1] and c.command(3, "leave", seconds=8):
            c.kill(3)
        s.call("PUT", "/reroutes/1", {"receivers": [{"from": 4, "to": 2}]})
        reads = [s.read(host, 0) for host in (2, 3) if host in c.daemons]
        got.append("ok" if data in reads else reads[0])
finish(
    got == ["ok", "ok"],
    f"after the verdict ({verdict}) and after the leave, reads give {got}",
)
