#!/usr/bin/env python3
# Expected to fail
"""P5: restarting a host "may cost time, never a right answer". A coflow fails with `host_lost` only for a silent host.

Host 0 of three is made transient, and is down while six stable hosts join. Hosts 1 and 2 then leave, and host 0 starts on its own disk.
It passes `/healthz`, and `GET /v1/hosts` on the others offers it. A coflow to it must complete, or it must not be offered.
At 2b4d0621 it knows none of the running hosts, none calls it before its eviction, and the coflow fails with `host_lost`.
`--control` starts it before the others leave. It is the soak's seed 20000818, without the restore.
"""

import sys
import time

from pool import Pool, limits
from rig import finish

with Pool(3) as c:
    c.boot(limits(host_timeout_ms=8000))
    time.sleep(2)
    assert c.command(1, "hosts", "transient", 0) is not None
    time.sleep(3)
    c.kill(0)
    sender = next(c.join(name, 1) for name in range(3, 9))
    if "--control" in sys.argv:
        c.start(0)
        time.sleep(2)
    for host in (1, 2):
        assert c.command(host, "leave") is not None
        c.kill(host)
    if 0 not in c.daemons:
        c.start(0)
    time.sleep(5)
    health = c.call(0, "GET", "/healthz")[0]
    is_offered = 0 in [it["host"] for it in c.call(3, "GET", "/v1/hosts")[1]]
    flows = [{"from": sender, "to": 0, "path": c.file("a", b"x" * 1000)}]
    outcome = c.outcome(3, c.submit(3, {"flows": flows})[0], 30)
finish(
    outcome == "complete" or not is_offered,
    f"host 0 runs, /healthz gives {health}, it is offered: {is_offered}, and its coflow ends {outcome}",
)
