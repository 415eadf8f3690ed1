#!/usr/bin/env python3
# Expected to fail
"""Hosts are drained and given empty disks in turn, beside open and failed coflows whose receiver has left.

Promise (copies.md): a host with flows of an undecided or failed coflow stays until its part is copied, and up to a quarter
of the host timeout (2 s here) more. With --control the hosts keep their disks.
"""

import random
import time

from addressed import Site
from pool import until
from rig import finish
from rigs.open_coflows import CONTROL, found, holders, open_with_flow

with Site(5) as c:
    found(c, [5, 6], timeout_ms=8000)
    urls = [open_with_flow(c, 6, 6, 5, 50_000)[0] for _ in range(36)]
    for url in urls[:8]:
        c.call(6, "POST", url + "/cancel")
    assert c.command(5, "leave")
    c.stop(5)
    for url in urls[8:12]:
        c.call(6, "POST", url + "/cancel")
    order, stuck = random.sample(range(5), 3), None
    c.call(order[0], "PUT", "/v1/host/drain?move=true")
    time.sleep(random.choice([0.02, 0.1, 3]))
    for host in range(5):
        c.stop(host)
    for host in range(5):
        c.start(host)
    assert c.settled(seconds=20)
    times = []
    for host in order:
        began = time.time()
        c.call(host, "PUT", "/v1/host/drain?move=true")
        if not until(lambda: c.info(host)["unmoved_coflows"] == 0, 40):
            held = [(c.outcome(6, it, 0), holders(c, 6, it)) for it in urls]
            stuck = (
                host,
                c.info(host)["unmoved_coflows"],
                [it for it in held if host in it[1]],
            )
            break
        times.append(round(time.time() - began))
        c.stop(host)
        CONTROL or c.wipe(host)
        c.start(host)
        c.settled(seconds=10)
        c.call(host, "DELETE", "/v1/host/drain")
finish(
    not stuck and max(times) < 10,
    f"drains of {order} took {times} s. Stuck for 40 s: {stuck}",
)
