#!/usr/bin/env python3
# Mechanism: the store's files, SIGTERM
"""docs/copies.md: "While a silent holder may have a flow, a read that finds it nowhere else gives
`host_lost` and not `data_lost`." P5: a restart "may cost time, never a right answer".

One of a lot's three flows is lost for good. Its receiver leaves, as it may "once another has all the rest".
The new holder serves the two sound flows. Its daemon is then stopped for some seconds, and started again.
Expected: a read of a sound flow waits, or gives `host_lost`. Came: 410 `data_lost`, and later the bytes.
With --control no flow is damaged.
"""

import os
import time

from addressed import Site
from pool import limits, until
from rig import finish
from rigs.copies import CONTROL, flip, read, submit

with Site(7) as c:
    c.found(limits(host_timeout_ms=8000))
    c.settled()
    url, data, paths = submit(c, [(0, 3), (1, 3), (1, 3)])
    for path in paths:
        os.unlink(path)
    if not CONTROL:
        time.sleep(1.5)
        flip(c, 3, data[0])
        assert read(c, 3, url, 0, data) == "data_lost"
    assert c.command(3, "leave")
    c.kill(3)
    heir = next(it for it in c.daemons if read(c, it, url, 1, data) == "ok")
    c.stop(heir)
    reader, seen, end = max(c.daemons), set(), time.time() + 12
    while time.time() < end and "data_lost" not in seen:
        seen.add(read(c, reader, url, 1, data, anywhere=True))
        time.sleep(0.5)
    c.start(heir)
    is_back = until(lambda: read(c, reader, url, 1, data, anywhere=True) == "ok", 30)
finish(
    is_back and "data_lost" not in seen,
    f"while its holder was stopped a sound flow gave {sorted(seen)}; read afterwards: {is_back}",
)
