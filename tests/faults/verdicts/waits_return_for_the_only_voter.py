#!/usr/bin/env python3
"""membership.md: `drain --wait` "gives its votes away", and `hosts transient --wait` returns once the groups have moved.

Host 0 votes in every group, and its only peer is evicted before it got a vote. Neither command may succeed.
"""

import os
import time

from addressed import Site
from pool import limits, until
from rig import finish


def succeeds(*words, is_evicted):
    with Site(1) as c:
        c.found(limits(evict_after_ms=3_000, call_timeout_ms=3_000))
        c.machine(1, c.token(), [0])
        c.spawn(1)
        while not os.path.exists(c.home(1) + "/host.contacts"):
            time.sleep(0.0002)
        c.kill(1)
        if is_evicted:
            assert until(lambda: c.standings(0)[1] == "evicted", 30)
        return c.command(0, *words, "--wait", seconds=12) is not None


got = [
    succeeds("drain", is_evicted=True),
    succeeds("hosts", "transient", 0, is_evicted=False),
]
finish(not any(got), f"the drain and the change to transient succeeded: {got}")
