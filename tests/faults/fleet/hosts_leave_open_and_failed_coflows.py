#!/usr/bin/env python3
"""A sender and a receiver leave while one coflow is open and another has failed, and are destroyed. The first must then complete, and the saved flows of both be read."""

import os

from addressed import Site
from rig import MIB, finish

with Site(3) as c:
    c.found(lambda _, text: text.replace("timeout_ms = 60000", "timeout_ms = 8000"))
    for host in 3, 4:
        c.machine(host, c.token(), [0], True)
        c.start(host)
    c.settled()
    data = os.urandom(4 * MIB)
    flow = {"from": 3, "to": 4, "path": c.file("a", data)}
    never = {"from": 1, "to": 4, "path": flow["path"] + ".never", "late": True}
    urls = [c.submit(0, {"open": True})[0] for _ in range(2)]
    for url, flows in zip(urls, ([flow], [flow, never]), strict=True):
        c.call(0, "PUT", url + "/batches/0", {"flows": flows})
        assert c.check(4, url, data) == "ok"
    c.call(0, "POST", urls[1] + "/cancel")
    for host in 4, 3:
        assert "has left" in (c.command(host, "leave", seconds=30) or "")
        c.kill(host)
    c.call(0, "POST", urls[0] + "/seal")
    verdict = c.outcome(0, urls[0], 30)
    got = [sorted(c.check(host, url, data) for host in range(3)) for url in urls]
finish(
    verdict == "complete" and got == [["ok", "wrong_host", "wrong_host"]] * 2,
    f"{verdict}, reads {got}",
)
