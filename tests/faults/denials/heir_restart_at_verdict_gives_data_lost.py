#!/usr/bin/env python3
# Mechanism: SIGTERM
"""docs/copies.md: "While a silent holder may have a flow, a read that finds it nowhere else gives
`host_lost` and not `data_lost`." P5: a restart "may cost time, never a right answer".

An open coflow's receiver leaves, and another host takes its flow over. The source is gone. The new holder's daemon is
stopped, the coflow is sealed and completes, and the daemon is started again. Nothing is damaged.
Expected: meanwhile a read waits, or gives `host_lost`. Came: 410 `data_lost`, and later the bytes.
With --control the coflow is sealed before the daemon stops.
"""

import os
import time

from addressed import Site
from pool import limits, until
from rig import finish
from rigs.copies import CONTROL, holders, read, submit

with Site(7) as c:
    c.found(limits(host_timeout_ms=30000))
    c.settled()
    url, data, paths = submit(c, [(1, 3)], open=True)
    assert read(c, 3, url, 0, data) == "ok"
    # The host that runs the coflow is not to be the new holder.
    c.command(0, "drain")
    assert c.command(3, "leave")
    c.kill(3)
    os.unlink(paths[0])
    [heir] = set(holders(c, url)) - {3}
    if CONTROL:
        c.call(0, "POST", url + "/seal?wait_ms=3000")
        time.sleep(1)
    c.stop(heir)
    time.sleep(8)
    c.call(0, "POST", url + "/seal?wait_ms=3000")
    seen = set()
    for _ in range(3):
        time.sleep(1)
        seen.add(read(c, 0, url, 0, data, anywhere=True, timeout=3))
    c.start(heir)
    is_back = until(lambda: read(c, 0, url, 0, data, anywhere=True) == "ok", 40)
finish(
    is_back and "data_lost" not in seen,
    f"while its holder was stopped the flow gave {sorted(seen)}; read afterwards: {is_back}",
)
