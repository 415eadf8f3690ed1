#!/usr/bin/env python3
"""docs/leases.md: an owner's `lease_ms` releases its coflow.

Three stable hosts are restored from files beside an open coflow with a lease of 5 s. Its owner makes no more calls.
Expected: its bytes are freed. Came: they stay. With --control the hosts only restart.
"""

import subprocess

from addressed import Site
from pool import limits, until
from rig import finish
from rigs.mishaps import CONTROL

DATA = b"x" * 100_000

with Site(3) as c:
    c.found(limits(host_timeout_ms=5_000))
    assert c.settled()
    url = c.submit(0, {"open": True, "lease_ms": 5_000})[0]
    flow = {"from": 0, "to": 1, "path": c.file("a", DATA)}
    assert c.call(0, "PUT", url + "/batches/0", {"flows": [flow]})[0] == 200
    assert c.check(1, url, DATA) == "ok"
    for host in range(3):
        c.stop(host)
    if not CONTROL:
        for host in range(3):
            line = "cp -a data backup && rm -r data && mv backup data"
            subprocess.run(line, shell=True, check=True, cwd=c.home(host))
        c.restore("accept")
    for host in range(3):
        c.start(host)
    assert c.settled()
    is_freed = until(lambda: url[-36:] not in c.command(1, "list"), 60)
    stored = c.info(1)["stored_bytes"]
finish(
    is_freed,
    f"released within twelve leases: {is_freed}. The receiver stores {stored} bytes",
)
