#!/usr/bin/env python3
"""docs/leases.md: a hold that answered `held: true` lasts however long its host is silent.

A hold is taken at a third host, and another coflow's at one of its receivers. That host is paused for four host timeouts.
Both coflows must still have their flows, and must lapse once the holds have ended.
"""

import os
import signal
import time

from pool import Pool, limits, until
from rig import finish

AT = 5


def held(receivers):
    flows = [{"from": 0, "to": to, "path": path} for to in receivers]
    url = c.submit(0, {"flows": flows, "lease_ms": 3000})[0]
    assert c.outcome(0, url, 30) == "complete"
    take = lambda: c.call(AT, "PUT", f"{url}/holds/1?pid={os.getpid()}")[1]["held"]
    assert until(take, 30)
    return url


with Pool(6) as c:
    c.boot(limits(host_timeout_ms=4000))
    path = c.file("a", b"saved")
    urls = [held([1]), held([1, AT])]
    c.daemons[AT].send_signal(signal.SIGSTOP)
    time.sleep(16)
    c.daemons[AT].send_signal(signal.SIGCONT)
    reads = [c.check(1, url, b"saved") for url in urls]
    for url in urls:
        c.call(AT, "DELETE", url + "/holds/1")
    lapsed = until(
        lambda: not any(url[-36:] in c.command(1, "list") for url in urls), 90
    )
finish(
    reads == ["ok"] * 2 and lapsed, f"the reads gave {reads}. Lapsed later: {lapsed}"
)
