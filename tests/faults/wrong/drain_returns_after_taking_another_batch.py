#!/usr/bin/env python3
"""A draining host takes another batch of an open coflow while it gives its votes away. drain --move --wait must not return while it has the only copy."""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from addressed import Site
from pool import until
from rig import MIB, finish

with Site(3) as c:
    c.found(
        lambda _, text: text.replace(
            "host_timeout_ms = 60000", "host_timeout_ms = 4000"
        )
    )
    for host in 3, 4:
        c.machine(host, c.token(), [0], False)
        c.start(host)
    c.settled()
    url, data = c.submit(0, {"open": True})[0], os.urandom(MIB) * 300
    flows = [
        {"from": 4, "to": 4, "path": c.file(n, it)}
        for n, it in (("a", b"x"), ("b", data))
    ]
    c.call(0, "PUT", url + "/batches/0", {"flows": flows[:1]})
    with ThreadPoolExecutor() as pool:
        drain = pool.submit(c.command, 4, "drain", "--move", "--wait")
        assert until(lambda: c.info(4).get("unmoved_coflows") == 0, 30)
        time.sleep(0.15)  # for the command to see that too
        added = c.call(0, "PUT", url + "/batches/1", {"flows": flows[1:]})[0]
        assert not drain.done()
    said, unmoved = drain.result(), c.info(4)["unmoved_coflows"]
    c.stop(4)
    c.call(0, "POST", url + "/seal")
    verdict = c.outcome(0, url, 30)
    got = c.call(0, "GET", url + "/flows/1/0?anywhere=true")[1]
    got = "ok" if got == data else got["code"]
finish(
    added != 200 or got == "ok",
    f"{said!r} with {unmoved} unmoved; the verdict is {verdict}, and a read gives {got}",
)
