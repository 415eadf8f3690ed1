#!/usr/bin/env python3
"""P5: a host joins after a backup and saves a flow. The stable host is restored, and the operator accepts that.

The restored cluster has never heard of the host. It must be refused, say why, and keep the flow's bytes over a restart.
"""

import time
from pathlib import Path

from addressed import Site
from pool import limits, until
from rig import finish
from rigs.operating import sh

with Site(1) as c:
    c.found(limits(call_timeout_ms=3000, host_timeout_ms=5000))
    c.machine(100, c.token(), [0], transient=True)
    time.sleep(1.5)
    sh(f"cp -a {c.home(0)}/data {c.home(0)}/backup")
    c.start(100)
    assert until(lambda: c.info(100)["epoch"], 10)
    _, data = c.save(0, c.info(100)["host"], 1_000)
    c.stop(0)
    sh(f"cd {c.home(0)} && rm -r data && mv backup data")
    c.start(0)
    c.restore("accept")
    assert c.settled([0])
    warnings = lambda: str(c.info(100)["warnings"])
    told = []
    for _ in range(2):
        c.stop(100)
        c.spawn(100)
        until(lambda: "host" in c.info(100), 30)
        told.append(until(lambda: "saved flows stay on its disks" in warnings(), 30))
    said = warnings()
    c.stop(100)
    is_kept = any(data in Path(it).read_bytes() for it in c.segments("data", 100))
finish(all(told) and is_kept, f"its bytes are kept: {is_kept}. It warns {said}")
