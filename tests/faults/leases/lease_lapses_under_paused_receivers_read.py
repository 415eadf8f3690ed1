#!/usr/bin/env python3
"""docs/leases.md: no lease deletes flows while a host that has them is silent.

A read begins at a receiver, which is then paused for four host timeouts, before any other host knows of the read. It must still get
all of its bytes, and the lease must lapse once it has ended. With --control there is no pause.
"""

import os
import signal
import sys
import time

from pool import Pool, limits, until
from rig import MIB, finish

AT = 5

with Pool(6) as c:
    c.boot(limits(host_timeout_ms=4000))
    data = os.urandom(4 * MIB)
    path = c.file("a", data)
    flows = [{"from": 0, "to": to, "path": path} for to in (1, AT)]
    url = c.submit(0, {"flows": flows, "lease_ms": 5000})[0]
    assert c.outcome(0, url, 60) == "complete"
    reader = c.request(AT, "GET", url + "/flows/0/1")
    assert reader.status == 200
    if "--control" not in sys.argv:
        c.daemons[AT].send_signal(signal.SIGSTOP)
    time.sleep(16)
    c.daemons[AT].send_signal(signal.SIGCONT)
    if (other := c.check(1, url, data)) != "ok":
        finish(False, f"a read of the other flow gave {other}")
    is_whole = reader.read() == data
    lapsed = until(lambda: url[-36:] not in c.command(1, "list"), 90)
finish(is_whole and lapsed, f"the read is whole: {is_whole}. Lapsed later: {lapsed}")
