#!/usr/bin/env python3
"""A hold that has lived through a restart of its daemon stays in the record after its end, so that host's death stops the lease for good.

Promise (leases.md; B31, B34): a lease releases an abandoned coflow, late by about the host timeout if another host is dead. Only a host
that dies *during* a hold keeps the coflow, and a host "reports a hold's end within 5 s".

A hold is taken at host 5, which has no part in the coflow. Host 5 is restarted cleanly. The hold is deleted, and the owner goes on
for 10 s. Then host 5 dies, and the owner stops calling.

Expected: the lease of 3 s lapses within a few host timeouts of 4 s. Came: it does not. With --control there is no restart.
"""

import os
import time

from pool import Pool, limits, until
from rig import finish
from rigs.copies import CONTROL, submit

with Pool(6) as c:
    c.boot(limits(host_timeout_ms=4000))
    url = submit(c, [(0, 1)], lease_ms=3000)[0]
    assert c.call(5, "PUT", f"{url}/holds/1?pid={os.getpid()}")[1]["held"]
    if not CONTROL:
        c.stop(5)
        c.start(5)
    time.sleep(1)
    assert c.call(5, "DELETE", url + "/holds/1")[0] == 204
    for _ in range(10):
        time.sleep(1)
        assert not c.call(0, "GET", url)[1]["released"]
    c.kill(5)
    began = time.time()
    lapsed = until(lambda: url[-36:] not in c.command(1, "list"), 60)
    finish(
        lapsed,
        f"{time.time() - began:.0f} s after its last call, the coflow is {'released' if lapsed else 'still kept'}",
    )
