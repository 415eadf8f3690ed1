#!/usr/bin/env python3
"""A receiver lost a flow and asked for it while the source was away. The source is back, so its sender must not leave with the last copy."""

import os
import time

from addressed import Site
from rig import finish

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
    data = os.urandom(100_000)
    path = c.file("a", data)
    url = c.submit(0, {"flows": [{"from": 3, "to": 2, "path": path}]})[0]
    assert c.outcome(0, url, 10) == "complete"
    c.call(0, "PUT", url + "/reroutes/0", {"receivers": [{"from": 2, "to": 4}]})
    time.sleep(2)
    os.rename(path, path + ".away")
    c.kill(4)
    c.wipe(4)
    c.start(4)
    assert c.check(4, url, data) == "data_lost"
    os.rename(path + ".away", path)
    time.sleep(1)
    assert c.command(3, "leave", seconds=40)
    c.kill(3)
    got = c.check(4, url, data)
finish(got == "ok", f"the sender has left, and a read gives {got}")
