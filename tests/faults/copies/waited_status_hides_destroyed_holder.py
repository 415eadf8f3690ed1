#!/usr/bin/env python3
"""D25, docs/guarantees.md: with two copies any one host may be destroyed. "The next may go once the status has no
`at_risk`."

One holder is destroyed. A second later the operator asks for the status with `wait_ms`, and destroys the other holder
once it has no `at_risk`. Expected: the flow survives. Came: that first status has no `at_risk`, and the flow is lost.
With --control the status has no `wait_ms`.
"""

import os
import time

from pool import Pool, limits, until
from rig import finish
from rigs.copies import CONTROL, holders, read, submit

with Pool(7) as c:
    c.boot(limits(host_timeout_ms=20_000))
    second = 0
    while second == 0:
        url, data, paths = submit(c, [(0, 1)], copies=2)
        [second] = set(holders(c, url)) - {1}
    os.unlink(paths[0])
    c.kill(1)
    began = time.time()
    time.sleep(1)

    def is_safe():
        status = c.call(0, "GET", url + ("" if CONTROL else "?wait_ms=5000"))[1]
        return status.get("state") == "complete" and not status.get("at_risk")

    assert until(is_safe, 60)
    waited = time.time() - began
    c.kill(second)
    got = read(c, 0, url, 0, data, anywhere=True, timeout=45)
finish(
    got == "ok",
    f"no at_risk {waited:.1f} s after a holder's end; without the other, the read gives {got}",
)
